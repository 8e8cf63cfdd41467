# limits-32: completion merges and a percolator's filters had no memory bound

Found by a model's reading of the code. A model tester then saw a merge of completions use 340 of 384 MiB.

- **Cause.** Lucene builds a segment's FST of completions on the heap, and the merge policy limited segments only for vector graphs.
  A segment's Bloom filter of saved queries stayed on the heap for as long as the segment was open.
- **Fix.** `CompletionFormat` records the size of the FSTs in a segment attribute, which earlier releases ignore. `HeapBoundedMergePolicy`
  counts twice that towards the heap of a merge, as it does for graphs. A filter is derived from its segment, so it is now softly referenced.
- **Tests.** `HeapBoundedMergePolicyTest`, `KeyFilterTest`, and `limits/completion_merge_exhausts_heap.py`, which takes minutes.
  Its 650,000 inputs of 200 characters ended a node of 0.4.0 with an `OutOfMemoryError`; with the fix the merge took 49 s. The unfixed node survived 400,000. These are single runs.
- **Cost.** A large index of completions has more segments, and `_forcemerge` can leave more than it was asked to. A discarded filter is built again
  by the next search, which reads all keys of the segment.

The limit uses the index's average share of completions.

## Segments of earlier releases

A segment that 0.4.0 wrote has no attribute, and counted as 0 until it was rewritten. In `upgrade/merge_of_earlier_completions_exhausts_heap.py`,
a `_forcemerge` ended an upgraded node with an `OutOfMemoryError`.

- **Fix.** When an index opens, `CompletionFormat.measureUnrecordedFsts` takes the lengths of the FST files of such segments, also inside compound files.
  The merge of `only_expunge_deletes` had the same gap in another form: it used the limit of the last other merge, and none after a start. It now computes its own.
- **Test.** `HeapBoundedMergePolicyTest.completionsOfEarlierReleasesFitTheHeapOfAMerge` fails without the fix, with and without compound files. The script passes.
- **Cost.** Opening an index reads the table of contents of each compound file without the attribute.
- **Rejected.** Extrapolating from newer segments: one small segment with completions would limit all segments of an index that has few.
  Measuring inside the merge policy: it runs under the writer's lock, and the node's directory reads a whole file to open it.
