# core-163: three wrong clocks of seven expired live documents

A model tester found it on real processes. The first five nodes by name restarted, three of them two days ahead. 34 of 100 live documents were deleted, and health was green.

The cause: every node compared clocks and exchanged jumps with the first four live names. Those five nodes asked only each other, and the others followed them.

| Option | Verdict |
|---|---|
| Random samples | On paper: three wrong clocks of seven still win some samples, and one suffices to delete. |
| Ask all nodes only for jumps | On paper: after a stop of all nodes there is no witness, and the same three clocks decide. That case deleted documents in the simulator. |
| Ask all nodes in both protocols (chosen) | It removes the sample, and the extra check of [core-124](core-124-minority-of-clocks-decides-now.md). |

That entry had two objections to asking all nodes:

- Stopped nodes would count against the majority. Now at most four peers count without an answer, as in the sample, so nothing changes up to five nodes.
  A majority of only the answering nodes is compared again at once, because a starting node can change it.
  That caused [core-212](core-212-isolated-minority-confirms-clocks.md), and was removed.
- A dispute would cost a request between each pair of nodes every 500 ms. Now the interval is 500 ms for every four peers, and at most 5 s. Up to 41 nodes, that is the former request rate.

`LargeClusterClockTest.restartWithFastClocksExpiresNothingEarly` loses 9, 16 and 32 of 48 documents without the fix. The other tests of that class check that a restart needs no confirmation beside an absent node or a slow clock.
The script is `clocks/unsampled_witness_does_not_delay_expiry.py`. No message or file changes.

The cost: an idle node sends one request a minute to every node instead of four. In a large cluster with a stopped node, expiry can begin up to 5 s later after a start.

A wrong guess: the first test expected every document to expire beside one slow clock. A leader never expires beyond its own wall clock, with or without this change.
