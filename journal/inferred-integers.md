# Fractions in dynamically mapped integers

## Problem

With default mappings, `"price": 20` made a `long`, and a later `19.99` was saved in `_source` but indexed as 19. A filter for
`price >= 19.5` missed it. OpenSearch does the same, and the manual said so, but it is a wrong answer under the defaults. It was also
the last step of the loader's bugs clients-59, 82, 102 and 112.

## Options

Only the last was built. The others were ruled out by reading the code, so there are no measurements.

| Option | Why not |
|---|---|
| Map whole numbers as `double` | Ids above 2^53 would collide, and sort values and aggregation keys would differ from OpenSearch's. |
| Widen the field at the first fraction | Points and doc values have another encoding, so one write would start a rollover. |
| `coerce: false` on dynamic integers | It also refuses `"20"` and `""`, which lose nothing, and shows in `GET _mapping`. |
| Every integer refuses fractions unless it has `coerce: true` | This would also cover existing indices. But after an upgrade, every partial update and every rollover would fail on a document that already has a fraction, and explicit mappings would differ from OpenSearch's. |
| A new mapping parameter | Release 0.3.0 refuses unknown parameters, so it would need feature level 3. |
| A key in `meta` (chosen) | |

## Design

The stored definition has `"meta": {"_inferred": "true"}`. Every release accepts `meta`, backups copy the stored text, and
`MappingChanges` ignores it, so the marker needs no new format and starts no mapping history. `GET _mapping` hides it, so that clients
see what OpenSearch shows. Because a client that reads the mappings and writes them back would then remove it, `PUT _mapping` keeps the marker
unless the update states `coerce`. `load` sets it on the integers that it infers.

Only validation looks at the marker. Indexing still truncates, so a fraction that a node of 0.3.0 accepts during a rolling upgrade is indexed alike
on every replica, in log replay and in a restore. An update or a rollover of that document then gets the 400 with its remedy.

A first draft marked every integer that a template made. An existing test showed the mistake: `{"match": "a", "mapping": {"type": "long"}}` gives the type
to any value, so it is the user's choice. A field is now marked only if a fraction as its first value would have selected another type.
That replaced the check of `[1, 2.5]` within one document.

## Copied and upgraded mappings

Release 0.4.0 left two holes: a copy of `GET _mapping` lost the marker (suspects-13), and earlier releases had stored none (L5). The paragraphs above
describe 0.4.0. These options were compared by reading; only the chosen ones were built.

| Option | Result |
|---|---|
| Every integer refuses a new fraction without `coerce: true` | It needs no marker. But a program that sends `time.time()` to an explicit `long` would lose all its writes, in new indices too, against the manual and OpenSearch. |
| List the inferred fields in `_meta` | A copy of `properties` alone loses the list. |
| Show the marker (chosen) | OpenSearch accepts it too. A program that compares an inferred mapping with `{"type": "long"}` sees a difference. |
| In old indices, treat only `long` as inferred | A template can infer any integer type, and may have been replaced since. |
| In old indices, treat every integer as inferred (chosen) | `analysis_version` 1 identifies them: 0.4.0 added both, and rollovers and backups keep it. A rollover to version 2 stores the markers. |

A stated `coerce: true` is now stored for an integer, as in OpenSearch, because it is the way out. Every release reads it.

What had ruled out the refusal in old indices was a stored fraction, which would fail each partial update and rollover of its document. Text over the analysis limits
has the same problem, so fractions now share its solution: validation only notes the fraction, and `MappedSource.validateIndexing` accepts it
if the stored document truncates the same value in the same field. A whole replacement of the document gets the 400.

## Limit

A fraction that an earlier release accepted stays truncated until a rollover changes the type.
