# core-212: isolated minority confirms clocks

A model tester found it on real processes, at 262939b5. Commit 549a9604 introduced it.

- **Symptom.** Three of seven nodes restart with clocks that are ahead, and at first reach only each other: live documents expire, if two others are down by then.
- **Cause**, read in the code. `ClockJumpExchange.adoptJumps` counts a node as informed after any answer, which now includes its wrong peers. They never ask again. `countVotingPeers` then lets the three outvote n0 and n1, which accept the jump. Health names no clock problem.
- **Test.** `clocks/isolated_minority_confirms_fast_clocks.py`, which is expected to fail.
- Fix: a majority is one of all nodes, at every cluster size. Counting only the nodes that answer was a guess about the others.
  That alone did not pass the script: a node that starts now also expires nothing until a majority has answered its question for jumps.
- Test: the script.
- Cost: while half of the nodes are stopped and not removed, no clock is overruled, and a jump cannot be accepted from peers, as with up to five nodes.
