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

## Limit

Earlier releases did not record which fields were dynamic, so their integers still truncate until `coerce: false` is set.
