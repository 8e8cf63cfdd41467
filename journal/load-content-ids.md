# Ids from a file's content

## The problem

Release 0.3.0 promised that a row without an id is loaded once for each *file*, across its versions. Neither "the same file" nor "the same row" can
be known, so it guessed from paths, inodes, link targets, id logs and earlier column types ([the former design](load-identity.md)). Each guess was
patched with another, and seven bugs stayed open: clients-6, 43, 63, 80, 96, 107 and 108. Five of them doubled rows with exit code 0.

## The design

A file is its bytes. The index records which files it has. Anything else is refused until the user says what is meant. A lost or stale record
can only cause a refusal, because the index is then not empty, its documents repeat the rows, and the ids are the same.

The options below were weighed by reasoning, unless they have a number.

| Where the record is | Outcome |
|---|---|
| The state directory | Another machine and a restored index lack it. Kept only below feature level 3. |
| A document in the index | It would appear in counts, searches and feeds. |
| A second index | Backups, restores and deletions of the first would miss it. |
| The mappings' `_meta` | Works at level 2. But it needs `admin`, a user's `PUT _mapping` replaces it, and mappings that are copied to an empty index would make a load skip its file. |
| `IndexMetadata.loads` | Chosen. Costs two commands, three routes, and a metadata majority at a load's start and end. |

A backup reads the records before its first page. It reads the definition after its last, which would have marked a load complete whose rows the
pages lack.

| How repeated rows are found | Outcome |
|---|---|
| A filter of row hashes in the record | Megabytes of cluster state for a million rows. |
| A sample of the rows | Misses the usual case, in which two exports overlap by a few rows. |
| A get for each row and earlier file | Needs ids without the record's number, and a count of equal rows on the heap. It grows with rows times files, as clients-96 did. |
| A scan that compares values | Misses a date column that has become text, and an edited document. |
| A scan that compares a hash of the text, kept in the id | Misses `12.50` saved as `12.5`, and the documents of earlier releases. |
| One scan that compares both | Chosen. The values are compared loosely, because a wrong match only causes a refusal. |

The scan's time grows with the index, even for three corrected rows. An index on the text's hash would end that, but only for one of the two comparisons.

One set of hashes would take 4 GiB for 100 million rows while it grows. A Bloom filter would need a second scan for its false matches. `HashJoin` partitions
the hashes into files instead, and holds those of 1.5 million rows at a time.

## Concurrent loads

A lease would need a clock and a rule for a killed loader. Instead a new record is stored only if the last record is the one that the loader read before its checks.
The loser plans again. If it has the same file it joins that load, since creates of the same ids cannot double. Otherwise it is refused until the other is complete.

## Wrong guesses on the way

- `--restart` of a known file seemed to need no comparison. But a row that was rejected and then appended is accepted by the restart after a change of type. The restart
  now compares with the documents of all other files.
- `--restart` as creates alone skipped a corrected `--date-format`; as overwrites alone it would repeat every event of a nightly job. The record's options and digest decide between the two.
  A get after each 409 was the alternative, but cannot tell another conversion from a user's edit.
- The first refusal said "remove those rows", and listed ten lines. Converting the reproductions showed that nobody can follow that for a growing export. It now writes the other rows to a file.
- An unfinished load of an earlier release could resume after its batch in flight, but that batch needs the old ids and conversions, which are the code to delete. It is refused.

## Measurements

`HashJoin` alone joined the 200 million hashes of 100 million rows with 10 million document hashes in 164 s, under `-Xmx128m`. No whole load of that size was run.

`experiments/time-load.py` loads two CSV files of a million rows each into one node. The second includes the comparison with a million documents, or the lookups of 0.3.0.
The builds ran alternately on a shared 32-core machine that was overloaded, so the elapsed times say little. The loader's user CPU time is in parentheses.

| Build | First file | Second file | Load average |
|---|---|---|---|
| 0.3.0 | 72.3 s (84.7 s) | 114.0 s (131.5 s) | 50 |
| This design | 104.4 s (64.1 s) | 94.9 s (83.2 s) | 85 |
| 0.3.0 | 50.8 s (77.2 s) | 97.5 s (121.4 s) | 45 |
| This design | 64.0 s (60.3 s) | 80.0 s (72.7 s) | 58 |
| 0.3.0 | 43.2 s (69.2 s) | 77.0 s (101.7 s) | 34 |
| This design | 64.1 s (56.1 s) | 109.6 s (81.1 s) | 68 |

The loader used less CPU in every pair. The first file took longer in every pair, but always under a higher load average.

On an idle 32-core machine, three alternating runs showed no such slowdown. The new build there also has [write admission](write-admission.md).

| Build | First file, s | Its loader CPU, s | Second file, s | Its loader CPU, s |
|---|---|---|---|---|
| 0.3.0 | 40.2, 34.4, 37.8 | 57, 57, 63 | 65.1, 64.4, 71.4 | 85, 83, 93 |
| This design | 33.5, 35.6, 37.6 | 42, 45, 46 | 60.2, 62.4, 73.1 | 61, 62, 69 |
