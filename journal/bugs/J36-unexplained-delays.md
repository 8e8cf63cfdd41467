# J36: three unexplained delays

Benchmarks showed each once. It is open, and no fix was attempted.

| Delay | In the two runs of [J31](J31-rollover-switch-sheds-searches.md) |
|---|---|
| [Edits waited 8.9 s after a cold start](../outcome-partitions.md) | 8.8 s at a load average of 90 on 32 cores, and 3.1 s at 37. That suggests a lack of CPU, as in [J33](J33-requests-fail-after-a-restart.md); it was not profiled. |
| [58 connections to a live node timed out during an election](../node-startup.md) | No request failed in either failover. |
| [Delivery fell 10 s behind on idle nodes](../edit-batching.md) | Not tried: it took 21,000 edits a second. |
