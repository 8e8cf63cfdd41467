# The cost of the fixes after 0.2.0

## Edits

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

The same command then compared 596f9e9 with 729bfb84, which also verifies the base of each update (J12) and each read of a search file (core-1).
No run had a wrong answer.

| Run | Build | CPU per single edit, µs | CPU per edit in bulks, µs | Edits a second in bulks | Time that the cores waited for the host, s |
|---|---|---|---|---|---|
| 1 | 596f9e9 | 484 | 179 | 112,877 | 45 |
| 2 | 729bfb84 | 539 | 220 | 91,427 | 64 |
| 3 | 596f9e9 | 445 | 150 | 136,403 | 14 |
| 4 | 729bfb84 | 540 | 182 | 97,705 | 29 |
| 5 | 596f9e9 | 469 | 139 | 137,824 | 40 |
| 6 | 729bfb84 | 560 | 198 | 88,653 | 54 |

**The median CPU is 15% higher for a single edit, and 32% higher in bulks, whose peak rate is a third lower.** They were timed alone [later](aligned-batches.md#the-two-fixes-each-alone).

A third comparison took 0f85214b, and a fourth compared that with 7e6dc71a, whose write path is nearly the same. The runs are in order, and none had a wrong answer.

| Comparison | Build | CPU per single edit, µs | CPU per edit in bulks, µs | Time that the cores waited for the host, s |
|---|---|---|---|---|
| Third | 596f9e9 | 486, 482, 518 | 166, 172, 184 | 11, 18, 17 |
| Third | 0f85214b | 655, 588, 640 | 232, 241, 205 | 64, 15, 33 |
| Fourth | 7e6dc71a | 1,062, 531, 534 | 275, 170, 183 | 290, 2, 2 |
| Fourth | 0f85214b | 697, 553, 521 | 214, 207, 181 | 63, 7, 1 |

The third gives **32% for a single edit and 35% in bulks**. The fourth shows no difference beyond the noise, which follows the host's waits.

## Searches

`cedarline bench storefront --listings 200000 --warmup 10s --duration 6s --checked-searches 100` ran alternately on 3bccdf41, and on that commit
with the fixes of core-1 and J12. The figures are CPU µs per search; the query phase is in brackets.

| Run | Fixes | Storefront | Text | Navigation | Time that the cores waited for the host, s |
|---|---|---|---|---|---|
| 1 | No | 844 (293) | 548 (248) | 543 (212) | 47 |
| 2 | Yes | 709 (296) | 538 (253) | 524 (224) | 35 |
| 3 | No | 982 (320) | 592 (263) | 515 (203) | 150 |
| 4 | Yes | 598 (257) | 515 (240) | 499 (211) | 5 |
| 5 | No | 606 (250) | 511 (235) | 475 (188) | 12 |
| 6 | Yes | 588 (253) | 512 (237) | 503 (205) | 5 |

Only the query phase of navigation is slower in all three pairs, by 4 to 9%. An index that does not fit in the node's resident data pays more, and was not timed.
