# The cost of the fixes after 0.2.0 for an edit

`cedarline bench edits --listings 200000 --warmup 15s --duration 10s` ran alternately on 596f9e9 and 3bbd66f0, on one virtual machine with 32 AMD EPYC
cores and synthetic data. All six runs had no wrong answer.

| Run | Build | CPU per single edit, µs | CPU per edit in bulks, µs | Time that the cores waited for the host, s |
|---|---|---|---|---|
| 1 | 596f9e9 | 488 | 170 | 8 |
| 2 | 3bbd66f0 | 456 | 140 | 2 |
| 3 | 596f9e9 | 452 | 138 | 2 |
| 4 | 3bbd66f0 | 459 | 148 | 1 |
| 5 | 596f9e9 | 436 | 141 | 1 |
| 6 | 3bbd66f0 | 476 | 148 | 5 |

The medians are 1% higher for single edits and 5% higher in bulks, and both lie within the range of the release's runs. That excludes a large
cost, but not a small one. Searches, starts, expiry, the loader and the relay were not timed.

An earlier comparison with bdf5a427 gave 35% for single edits. In three of its six runs, the cores had waited 396 to 744 s for the host.
