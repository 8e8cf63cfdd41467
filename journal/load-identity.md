# What identifies a row, a file and a load

This is the design of release 0.3.0. [Ids from content](load-content-ids.md) replaced it.

Release 0.2.0 hashed a CSV row's converted document, which depends on mappings and on the column's other values. Three successive
patches kept that hash stable with recorded "id types" and exceptions for codes, `NA` and UTC. Model testers broke each
(clients-22, 24, 26, 29, 32, 33, 34). This design replaced them, and was itself [revised](#the-revision). The options were weighed by reasoning, not measured.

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

## The revision

The design above did worse than 0.2.0 without its state (clients-42) and for a new reading (clients-46), and its guesses about which
old path still had a content left clients-43, 49 and 50. The options were again weighed by reasoning.

| Thing | Identity now |
|---|---|
| Row | Its document, as in 0.2.0. `IdLog` only keeps an unchanged text on its id when a type changes, unless a cell is read as another value. |
| File | The one that was last loaded through the path. Another file's content and inode make it that file; with only one of them, the user decides. |

An id can be found either from the text or from the document, so without local state one kind of change must be searched for. Other
types of one text can be enumerated, and other spellings of one document cannot, which decides for the document. `RetypedColumnProbe`
tries each column's other types on a sample. A match that may be a row from before a correction stops the load.

Rejected on paper: the modification time as proof of a rename (unpacked files share it); taking a file's ids from other indices without
asking the index (two files would share ids in an unrelated index); comparing stored sources (documents are edited after a load).

- **Cost.** New stops for a copy, and for an uncertain row without state. One more pass for a CSV load into an existing index, which also reads
  the checkpoints of other indices. Checkpoints and id logs of earlier unreleased builds are not readable.
- **Limits.** Without state, reordered columns and several simultaneous changes of type double rows, as in 0.2.0; text ids did not. An edited copy is a new file.
- **Changed tests.** Where `LoadIT`, `LoadIdentityIT` and `load_skips_rows_of_file_that_began_as_copy.py` expected a guess, they now answer the
  stop, and expect the same documents. `LoadSequenceIT` first passed `--uncertain-rows skip` after any loss of state, which a reviewer (a model) found weaker;
  it now allows one stop, and only for rows whose record was lost. One expected stop
  after a rename is gone. `aCorrectionOfAMisreadDateIsANewRow` had asserted the skip of clients-46, and now expects the row one load earlier.
- **Variants.** 69 variants of a CSV and 42 of an NDJSON file were each loaded over the original, without state. No respelling of a CSV's numbers, dates,
  booleans, header or delimiter added a document. Changed text, added or reordered columns, and changed bytes in an NDJSON line did.
- **Seen once by the model tester of clients-60 to 68, and not pursued.** A CSV of 300,000 rows without ids took 64 to 74 s into an existing index, against 17 to 20 s
  with 0.2.0, on a shared machine with only the C1 compiler. After a restore, a row that is absent from the first load and returns with reordered columns doubles.
  Without state, the second target of a link doubles, unlike in 0.2.0, because its ids come from the first target's path.
