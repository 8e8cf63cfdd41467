# A task stores its goal and its decisions, not its steps

## Problem

A reshard, rollover or repair must survive the crash of the node that runs it, at any point. A deposed runner may
still send commands.

## Options

1. **A step list with a cursor in the metadata.** Every shard command costs two metadata writes, and a crash between
   the command and the cursor still needs idempotent commands.
2. **Each shard leader reconciles towards a goal in the cluster state.** No runner at all, but nothing limits how
   many shards split or scan at once, and a rollover needs one decision for all shards anyway.
3. **The metadata leader compares the goal with the heartbeats** five times a second, and sends what is missing.

Option 3. A new leader needs no recovery code, since it does the same comparison. Stored progress is only for
display. The one durable decision is a rollover's switch or abort; the first to be logged counts, and no shard hears
of either before it is committed.

## Details that matter

- After the switch, shards still write to the old generation until they are told to finish. Dropping its definition
  at the switch would refuse every write with a new dynamic field for those seconds, so the two definitions swap
  places instead.
- An abort waits for an answer from every shard, not for reports. A report without a pending generation does not
  show that a delayed begin command is fenced off.
- A shard splits again only once its cleanup has ended, so each split yields one `copy` per inherited document. A
  reshard by 8 therefore merges three times.
- A second `_repair` restarts the running task under a new round. Joining it would skip damage in shards that it has
  already passed, and parallel tasks would be unbounded.

## Measurements

`TaskCrashTest` runs each task under edit load, and at random moments kills or cuts the power of the metadata leader,
any node, or all nodes. Seeds 1 to 400 passed for each of the three tasks: the feed equalled the saved edits in order,
and every node counted every document.

On four real nodes with 100,000 small documents and 24 closed-loop writers, on a shared 32-core machine with a load
average above 190, one run:

| | Splits done | Task done | Write p99 | Slowest write |
|---|---|---|---|---|
| No task | | | 25 ms | 42 ms |
| 64 to 128 | 8.3 s | 10.6 s | 80 ms | 276 ms |
| 128 to 256 | 14.3 s | 26.7 s | 86 ms | 367 ms |

Every write returned 200. The slowest write while shards were splitting took 276 and 222 ms; the 367 ms fell in the
cleanup. These are whole client latencies on an overloaded machine, so they neither confirm nor refute the 250 ms bound
on a split's pause.

Three more runs, on three nodes, while other jobs used the same machine, were much worse, with or without a task:

| Run | Load average | Slowest write in 5 s without a task | During 64 to 128 | During 128 to 256 |
|---|---|---|---|---|
| 1 | 37 to 41 | 614 ms | 1,538 ms | 697 ms |
| 2 | 41 to 80 | 91 ms | 862 ms | 1,896 ms |
| 3 | 107 to 133 | 1,712 ms | 1,615 ms | 1,171 ms |

Again every write returned 200. The cause was not isolated; fsync on the shared disk is a guess. The bound still has to be
measured on an idle machine.
