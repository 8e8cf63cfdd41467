# Four gaps in the limits

The first overload work left these open. Each test named here fails when its fix is taken out.

## Patterns that loop without reading

The limit counted characters read, and `(|)(|)…(?!)` reads none. Seven such patterns, each sized for about 20
million steps, took 12 s together on an empty text; a few more groups make that years.

| Option | Verdict |
|---|---|
| A timeout | Replicas would stop at different tokens, and their indices would differ. |
| A linear-time engine | It refuses lookaround, which common analyzers use. |
| Refuse patterns by a static bound on their paths | Needs a full parser, and refuses harmless patterns. |
| Insert `(?=)` into each alternative, anchor and back reference | Chosen. With transparent bounds the JDK asks the text for its length there, which can be counted. |

That depends on a detail of the JDK, so `MeteredPatternTest` fails if it changes. The test also compares 200,000
random expressions with and without probes. It found one mistake: in `COMMENTS` mode a newline inside `\Q` still
ends a comment. The inline flag `(?x)` would need flags tracked per group, and is refused instead.

## Thousands of new fields on one document

All items of one document are evaluated in one turn, and each new field parses the mappings again. But an entry
that needs new fields is discarded anyway, so nothing requires finishing the document. Evaluation now stops at
the usual size of a turn, logs the fields so far, and starts again. 500 such writes took one turn before, and
now take more than ten (`WriteTest.newFieldsOfManyWrites…`). The total work is still quadratic.

## A feed page with large events on many shards

Each shard returned at least one event. With 40 events of 1.1 MB on 64 shards, a page of four events moved 33 MB
to its coordinator; it now moves under 5 MB. A shard reports only the time and size of an event beyond its share.
The merge leaves room for those that are oldest, and the next round fetches them. Letting one shard at a time
exceed its share would have been simpler, but small events of other shards could then starve a large one.

A shard still reads such an event to learn its size. It now renders a page on the thread that read it, so at
most one page per read thread is in memory.

## A start with no free byte

A running node gives up its reserve to keep going, and another program can then take that space too. A second
reserve is deleted only by a start (`LogStoreTest.startSucceedsWithNoFreeByte…`). It costs 1.5 rings of disk, at
most 384 MiB. A start without a checkpoint would need no space for the log, but RocksDB cannot open for writing
without some.

By hand, on a tmpfs: another program took every byte and the first reserve, the node was killed with `kill -9`,
and it started with 0 bytes free. It served its 20,000 documents, refused writes, and took them again once the
other files were deleted.

## Still open

Lowering the priority of search threads would protect elections on a starved machine, but they share locks with
replication threads, and would lose to every other process. It was not tried.
