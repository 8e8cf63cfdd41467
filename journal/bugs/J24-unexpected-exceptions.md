# J24: an unexpected exception stopped the node, and a retry the next

**Found by** a review; see [review-findings.md](../review-findings.md) and [colliding-json-names.md](../colliding-json-names.md).
[limits-1](limits-1-surrogate-in-definition.md) and [core-8](core-8-unreadable-sector.md) showed it on real processes.

**Cause.** Any exception on an event loop is fatal. Catching it had been rejected, because `LeaderLog` advanced its pending state
before it encoded the entry.

**Fix.** `LeaderLog` folds and encodes first, and advances afterwards.

| An unexpected exception or stack overflow in | Result |
|---|---|
| A write's evaluation, or the encoding of its entry | The request's unlogged items on that shard get a 500. Its logged ones get their outcomes. |
| A command or a read on the loop | That request gets a 500. |
| A background job's step | It is retried, as after an asynchronous failure. |
| An append, after the pending state has advanced | The replica stops. Its pending writes have an unknown outcome. |
| Any other task of a `TaskScope`; apply, as before | The replica stops. No entry is skipped. |

Confinement would have hidden a job's defect from the simulator, so each goes to `NodeRuntime.reportDefect`, which logs it in
production and is fatal in a simulation.

**Test.** `DefectConfinementTest` injects null fields and a throwing job, because no input is known that still causes such an exception.

**Cost.** One defective item refuses the other unlogged items of its request on its shard.

**Second step.** The callbacks of `IndexWorker` run in a `TaskScope`, so a defect stops only their replica. A metadata controller's
failed step is reported and repeated, and the other controllers run. `DefectConfinementTest` and `MetadataGroupTest` inject one each.

A stack overflow in an indexing step now reopens that index, as an exception does (`DefectConfinementTest`).

**Not covered.** Timers and state listeners outside the shards still stop the node. Catching there was rejected: a listener that
missed a state would go on serving with outdated replicas or definitions, and no smaller unit can be restarted.

`MetadataGroupTest.defectInAStateListenerDoesNotStopTheNode` injects such an exception, and is expected to fail.
