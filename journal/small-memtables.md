# Sixteen small memtables for one large

## Problem

Saturated bulk edits on three 8-core virtual machines spent 10.6% of their CPU inserting into RocksDB's skip list, and 5% searching it.
Comparisons were a fifth of the inserts; the rest was following links. [Smaller memtables had lost](write-path.md#rocksdb), because each
became its own level-0 file. RocksDB can instead hold several, and merge them in one flush.

## Options

A throwaway program wrote 2.4 million skewed edits to four stores, and first read the keys of one store's edits. Every variant flushes 64 MiB at a time.
The figures are µs of CPU per edit and replica. Each group ran once, at the same time, on a busy shared machine.

| Group | Variant | Reads | Writes | Whole process |
|---|---|---|---|---|
| 1 | One memtable | 3.5 | 8.3 | 16.0 |
| | With a Bloom filter | 2.1 | 9.9 | 16.1 |
| | And a presized write batch | 2.0 | 9.2 | 15.3 |
| | And batches sorted, without replaced values | 2.0 | 9.1 | 15.2 |
| | That with huge pages for `malloc` | 1.8 | 8.5 | 14.1 |
| | That with 8 memtables instead | 2.5 | 5.5 | 12.1 |
| 2 | One memtable; with a presized batch | 3.1; 3.1 | 7.3; 7.3 | 14.1; 14.1 |
| | Filters, presized batches and 4 memtables | 1.9 | 5.7 | 11.5 |
| | 8 | 2.2 | 5.0 | 11.3 |
| | 16 (**kept**, without presizing) | 2.4 | 4.0 | 10.6 |
| | 16, with sorted batches | 2.6 | 4.2 | 10.6 |
| | 32 | 2.8 | 3.3 | 10.3 |

I expected the filter to be the gain, but a large one costs inserts what it saves reads. That of a 4 MiB memtable has 32 KiB, which
also removes the reason for which [the filter had gone](store-per-replica.md#design): 1,100 stores need 35 MiB for theirs.

## In a cluster

By the profile, this saves about 5% of a bulk edit. Whole clusters [vary by far more](edit-background.md#before-and-after), and do not show it.
At the production rate a store flushes about 8 MiB per checkpoint, so its memtable was small already: inserts stayed at 40 µs per edit, and
memtable reads fell from 22 to 5. A scan now merges up to 16 memtables, which was not measured.
