# The cost of the fixes after 0.2.0 for an edit

`cedarline bench edits --listings 200000 --warmup 15s --duration 10s` ran alternately on 596f9e9 and bdf5a427, on one virtual machine with 32 AMD EPYC
cores and synthetic data. All six runs had no wrong answer.

| Run | Build | CPU per single edit, µs | CPU per edit in bulks, µs | Time that the cores waited for the host, s |
|---|---|---|---|---|
| 1 | 596f9e9 | 472 | 159 | 4 |
| 2 | bdf5a427 | 773 | 242 | 695 |
| 3 | 596f9e9 | 796 | 216 | 744 |
| 4 | bdf5a427 | 704 | 167 | 396 |
| 5 | 596f9e9 | 520 | 171 | 20 |
| 6 | bdf5a427 | 486 | 149 | 10 |

The median of single edits is 35% higher, but other tenants disturbed runs 2 to 4. The one undisturbed run of the new build shows no cost.
That excludes a large cost, but not a small one. Searches, starts, expiry, the loader and the relay were not timed.
