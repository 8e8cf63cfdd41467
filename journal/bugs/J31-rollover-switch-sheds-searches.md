# J31: a rollover's switch sheds searches

Found by [benchmarks](../paced-tasks-on-three-nodes.md) with 25 million listings per node. It is open, and was not reproduced.

**Attempt.** [events-under-load.py](../../experiments/events-under-load.py) ran twice, after the fixes of [J32](J32-searches-shed-below-capacity.md). Three
nodes with 300,000 documents shared four cores of a busy machine. They got 100 edits a second, and searches at half of their saturation rate.

| Run | Searches a second | Failed in the rollover and the next 20 s | Slowest search, edit | Shed in the 20 s before it |
|---|---|---|---|---|
| 1 | 68 | 0 of 8,166 | 2.4 s, 0.9 s | 12 of 1,348 |
| 2 | 188 | 0 of 17,074 | 1.1 s, 0.3 s | 51 of 3,765 |

The last column was not explained; the machine's other load varied. The suspected cause of J31, that a switch empties the fetch cache and
lacks resident values, costs little at this size. No fix was attempted, because its effect could not be measured.

**Later.** With the [new admission](../search-load-control.md#processes), a rollover of 100,000 listings again shed nothing, as before it. The large case stays open.
