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

# The cost of the fixes after 0.4.0

Release 0.4.0 (c592f110) and the fixed code ran alternately, the release first, on one virtual machine with 32 AMD EPYC cores and synthetic data. No run had a wrong answer or a failed request.
The figures are in the order of the runs. The phases are short, and the indices small.

## Edits at 273cb920

`cedarline bench edits --listings 200000 --warmup 15s --duration 6s`

| | 0.4.0 | Fixed | Medians |
|---|---|---|---|
| CPU per single edit, µs | 620, 602, 659 | 713, 650, 592 | +5% |
| CPU per edit in bulks, µs | 230, 239, 223 | 242, 233, 225 | +1% |
| Single edits a second | 34,532, 36,129, 33,916 | 31,038, 33,949, 36,407 | -2% |
| Edits a second in bulks | 80,465, 79,024, 86,544 | 83,615, 87,689, 92,228 | +9% |
| Time that the cores waited for the host, s | 5, 1, 2 | 9, 6, 2 | |

The ranges overlap in every row, so this excludes only a large cost.

## Searches at 23bb163e

`cedarline bench storefront --listings 200000 --warmup 10s --duration 5s --checked-searches 100`. No later commit changes the search path. Each run followed one of `edits`, whose figures were not kept.

| CPU per search, µs | 0.4.0 | Fixed | Medians |
|---|---|---|---|
| Ranked | 524, 502, 501 | 583, 549, 543 | +9% |
| Text | 512, 492, 484 | 566, 595, 573 | +16% |
| Navigation | 433, 418, 435 | 538, 494, 484 | +14% |
| Query phase, ranked | 214, 205, 200 | 231, 224, 216 | +9% |
| Query phase, text | 217, 202, 206 | 234, 234, 220 | +13% |
| Query phase, navigation | 145, 133, 142 | 151, 149, 145 | +5% |
| Time that the cores waited for the host, s | 51, 2, 3 | 9, 3, 17 | |

**A search takes 9 to 16% more CPU, and every run is above the release's range.** Most of that lies outside the query phase. The fixes were not timed one by one.
The same runs gave 583, 509 and 555 µs for an edit on that one node with 0.4.0, and 251, 363 and 277 with the fixes, which is unexplained.
