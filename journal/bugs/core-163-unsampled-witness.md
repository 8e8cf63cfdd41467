# core-163: three wrong clocks of seven expire live documents, although running nodes saw the jump

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- **Severity:** silent data loss; default feeds show nothing, and health is green. It needs over five nodes, and wrong clocks at a restart.
- **Promise:** H8, B1. The limit J1 needs "a majority of clocks" whose nodes "reach no node that saw it". Here four of seven clocks are right, and two nodes run and are reachable throughout. docs/housekeeping.md does say "asks up to four other nodes", but not that these are the same for all.
- **Trigger:** the first five nodes by name restart together, as after a rack's power loss. Three of them have clocks two days ahead. By the code, the size of the cluster does not matter, so the same holds for 3 of 48.
- **Cause:** `ClusterClock.selectPeers` takes the first four live names on every node, so those five ask only each other, and find no witness (`ClockJumpExchange.adoptJumps`). The running nodes sample the same nodes, are overruled, and accept their own jump because most of the sample has that time. By-query tasks got `confirmWithAllNodes` for this; expiry did not.
- **Script:** `clocks/unsampled_witness_does_not_delay_expiry.py` (the control restarts the last five nodes, and passes)
- `VIOLATION: 34 of 100 unexpired documents are deleted; health is green: []`
- **0.4.0:** not run. It had no protection against a common jump (suspects-4), so this is a remainder of that fix.
