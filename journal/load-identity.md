# What identifies a row, a file and a load

Release 0.2.0 hashed a CSV row's converted document, which depends on mappings and on the column's other values. Three successive
patches kept that hash stable with recorded "id types" and exceptions for codes, `NA` and UTC. Model testers broke each
(clients-22, 24, 26, 29, 32, 33, 34). This design replaces them. The options were weighed by reasoning, not measured.

| Thing | Identity |
|---|---|
| Row | The file, its text as written, and its occurrence among identical rows (`CsvRow`, `DerivedIds`). NDJSON ids are those of 0.2.0. |
| File | Its path, as given or resolved. Known content at a new path keeps its ids unless an old path still has it (`LoadHistory`). |
| Load | One content of one file with one set of options, in one index. Its column types are fixed, because a repeated key needs the same bytes. |

| Option for rows | Outcome |
|---|---|
| The document under the first load's types | The patches. Cannot tell `1.10` from `1.1`, and needs the checkpoint. |
| The document, plus a local record of each text's id | Doubles rows after a lost state directory and any change of a type. |
| A canonical form of each cell, without types | `01/02/2024` has none, and `1.10` is `1.1` only in a numeric field. |
| The text alone | A spreadsheet respells prices and dates on saving, so `--restart` would double rows that 0.2.0 did not. |
| The text, plus a local record of each document's id (`IdLog`) | Chosen. Doubles rows only after a lost state directory and a respelling. |

`IdLog` records assignments, not outcomes. Each row is still sent as a `create`, so the index decides, and a kill at any point is harmless.

## Loads by 0.2.0

Its checkpoints have no types. `LegacyConverter` makes a row's document under the current mappings, before templates applied, and before
any mapping, each also without null markers, and with named zones dropped. `LegacyIdLookup` asks the index for those ids, with or without
a checkpoint. A row that is found proves the conversion of its columns. If the checkpoint counts more rows than were found, and a
missing row has an unproven column, the load stops. A row in flight whose key gets a 422 is resent with those documents, to get its outcome.

Rejected on paper: all combinations of types (exponential in the columns); a scan of the index for sources that hash to their id
(400 million documents); stopping whenever a row is missing (every corrected file would stop).

## Cost

- A CSV load without ids into an existing index has one more pass and an `_mget` of every row. A repeated one has a further pass, and more heap.
- One synced append for each batch, and about 45 bytes of state for each row, which is never trimmed.
- New refusals: the two for loads by 0.2.0, `--restart` of a copy of an unfinished load, and two paths of one file that changed separately.
- `--restart` of a copy now writes its rows, where 0.2.0 counted them as unchanged.

## Limits

- Without its checkpoint, or within its first batch, a load by 0.2.0 whose conversion is none of the above is not noticed.
- Without its checkpoint, a moved file or a link's new target is a new file, and a respelled row or an added `--date-format` or
  `--decimal-separator` makes new rows.
- A row whose text is unchanged is not loaded again if other rows now prove another reading of it. Naming the format loads it.

A model tester then found clients-40 to 44, 46 and 47 in this design; each has its file.

## Tests

`LoadSequenceIT` checks seeded sequences of edits, interruptions, lost checkpoints, alias moves and rollovers against a model.
`LoadIdentityIT` has respellings, copies, keyed rows and loads by 0.2.0.
58 variants of a small CSV were each loaded over the original with `--restart`. No respelling of a number, date, boolean, header or
delimiter added a document. The run was cut off before 12 further variants, and those of NDJSON.
