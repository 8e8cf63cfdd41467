# T6: tests that failed intermittently

Each was seen in a test run.

| Failure | Cause | Result |
|---|---|---|
| A write timed out in `DocumentApiIT` | With all processes on one core, `serialisesConcurrentUpdatesThatAddFields` failed in 1 of 3 runs. A shard mapped the new fields of one request per metadata commit, so 60 updates took 60 rounds. The original failure's output was not kept. | Fixed in the product, with [core-23](core-23-new-fields-on-many-shards.md). Five such runs then passed. |
| A restarted node could not bind its port | Some machines take ephemeral ports from 16384 up. | The defaults of `bin/test`, `bin/reproduce` and `.ci/run` are now from 6900 up. Not run on such a machine. |
| `BenchIT` was off by one | Probably a search that [bypassed the cache](../load-generators.md#a-wrong-test). | It has compared another counter since. |
| The simulator ran out of heap | Probably [a table of each node](../cluster-simulation.md#out-of-heap-on-32-cores). | With the smaller table and 6 GB, 3,000 seeds have since passed on 32 cores. |
| `KafkaLostMarkerIT` could not send SIGCONT to a relay | **Unknown.** The process was gone, and its output was not kept. The machine had counted no kill for lack of memory. | Not reproduced in three runs. Such a failure now reports the exit code and the output. |

`WriteBatcherTest`'s bound of 290 batches is not intermittent: it is seeded, and followed [a change of policy](../test-changes.md).

## Starved tasks

With all its processes on one core of a busy machine, `HousekeepingUnderLoadIT` timed out after 182 s in its rollover. The likely cause, not
confirmed, is that paced work runs at nice value 10. In CI, beside the simulator on every core, that class took 333 s against 61 s alone.
The simulator therefore now runs at the same low priority. No timeout changed.

## A possible cause of the lost relay

A paused node of another test exited with 129 (SIGHUP), at about the time when the shell that had started the test in the background exited. The kernel sends
SIGHUP to a process group that becomes orphaned while it has a stopped member. Under `nohup` it did not recur. If the lost relay's exit code
is ever 129, suspect this cause.
