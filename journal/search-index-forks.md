# Fork a Lucene index by hard links and deletions

## Problem

A split gives each child half of the parent's documents, and a search must never see the other half.
The child has to be searchable soon after the split, and recover by itself after a crash.

## Options

1. **Reindex from the document store.** At the measured 36 to 69 µs of CPU for each document, 250,000
   documents take 9 to 17 s, and the three million of a full-size child take minutes.
2. **Hard-link the segments and filter by hash range in every reader.** The fork is only the links, but
   every reader, count and merge then needs the filter. Not built.
3. **Hard-link the last commit, delete the sibling's range by a points query, and commit.** The sibling's
   documents become ordinary deletions, so nothing else knows about forks. Chosen.

Forking half of 500,000 synthetic listings (83 MB, 10 segments) took 246, 100, 103 and 103 ms, the first
one cold, on an AMD EPYC at a load average of 180. The deletion is linear in the documents, so expect
about a second at six million; that is an extrapolation. It runs off the event loop and holds no writes.

## Details that took thought

- A fork reads the ancestor's commit while the ancestor may be committing, which deletes the old files.
  Only the second phase of a commit deletes, so that phase and the linking exclude each other; the slow
  `prepareCommit` runs outside the lock.
- After a reshard every index of a node merges at once. Lucene throttles each writer alone, so merges above
  32 MB share one limiter for the node. The default of 100 MB/s is a guess, not a measurement.
- Lucene lets a refresh wait 500 ms for merges. Refreshes share a pool, so that wait is off.
- The simulator's store keeps documents in a map and builds a real segment only on the first search. One
  contract test runs against both stores.
