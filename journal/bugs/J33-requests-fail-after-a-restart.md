# J33: requests fail after a full restart or a failover under load

Found by [benchmarks](../node-startup.md). It is open. The two runs of [J31](J31-rollover-switch-sheds-searches.md) reproduced a part.

| Event, at half of saturation | Run 1 | Run 2 |
|---|---|---|
| One node is killed: failed requests at the others, and slowest edit | 0, 0.4 s | 0, 0.4 s |
| All restart: searches with 429 in each 20 s | 314, 771, 147, 0 | 2,497, 1,251, 42, 0 |
| All restart: slowest search and edit | 18.3 s, 8.8 s | 12.7 s, 3.1 s |

Every edit that got a response succeeded. A failover at saturation was not run.

Cold nodes serve less than half of their warm rate for 40 to 60 s, probably while they compile and load data, and shed the rest.
No fix was attempted: a longer queue would turn those refusals into timeouts, and an AOT cache [was tried earlier](../node-startup.md).

**Later.** Searches without a permit are now refused before they are parsed, and none starts after its client has left. The [restart is no faster](../search-load-control.md#processes), so this stays open.
