# A second load: pairing rows, empty columns and changed options

## Problem

Sequences of plain commands against three nodes showed five faults. Kills showed none: about 480,000
rows passed through 132 killed loaders and 45 node faults, and each loaded row had one event.

| Sequence | Result |
|---|---|
| An export grows from one `coffee` row to three. | All three counted as repeats, and the file of new rows had none. After an abandoned load, 160 documents gave "20,000 of 20,000 rows repeat". |
| Another writer maps a field whose column is empty. | The load stopped, and only `--restart` continued it, with a second event for each row sent. Release 0.3.0 finished. |
| A bulk file with one item without an id is corrected in place. | `--append`, which the refusal advised, wrote all items with ids again, over later edits. |
| A loaded file is loaded with `--id-field` from another state directory. | Every row was stored twice, with exit code 0. |
| A restart corrects `--date-format`, and names the delimiter that was detected before. | The ids were equal, each `create` conflicted, and the wrong dates stayed, with exit code 0. |

## Equal rows

| Option | Outcome |
|---|---|
| Offer no file if a repeated row occurs twice | Safe, but a growing log has no way forward. Not built. |
| Count the documents of each hash, separately for text and values | An edited document matches only by text, and one from another source only by values. Both would account for the first row, and the second would be doubled. Not built. |
| Pair by text, and then pair the remaining rows and documents by values | Chosen. Each document needs a number, so it takes 32 bytes of temporary file instead of 16, and one bit of heap. The time was not measured. |

The same files are refused as before, since any match gives at least one pair.

The first version advised `--allow-duplicates` for every file of new rows. Two overlapping files could
then be refused, and both remainders loaded unchecked, so it is now advised only for further copies.

The test found a case that the design had missed. Its remainder, two rows of `7`, had the same bytes
as the first file, so nothing was sent. A log that grows twice by the same row does that too. The
remainder now gets empty lines until no record has its hash.

## Empty columns

The digest of the mappings omits a column that adds nothing to any row under its type. A column of
`NULL` markers still counts once it is mapped as text, because its rows then have other bytes.
Checkpoints of 0.3.0 list every column, so a digest over all columns is accepted too.

## Changed options

Comparing the detected delimiter would have fixed one spelling only: an ASCII file also has the same
records in two encodings. So any restart with other options writes with `index` instead of `create`.
A new load with ids now reads the index's records, which costs two requests.
