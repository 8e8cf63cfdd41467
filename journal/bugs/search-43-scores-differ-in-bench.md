# search-43: `bench edits` finds wrong scores

Open. It showed while the cost of the fixes since 0.4.0 was timed, on 32 otherwise idle cores:

```sh
bin/cedarline bench edits --listings 100000 --warmup 6s --duration 4s
```

| Build | Runs that exited with 1 |
|---|---|
| c592f110 (0.4.0) | 0 of 3 |
| 889bcd22 and 2edeae4a | 6 of 9 |
| 889bcd22 on a busy machine, with a third of the edits | 0 of 2 |

The four failed runs whose output was read had 2 to 38 wrong answers. Each printed one is a `match` hit whose score differs from the expected one
by 0.1% to 5%. The index grows to several times its size within the run, so its statistics epoch changes often.

The cause was not traced. The search or a maintained result may use another epoch than the one that the server reports, or the check may race with
a new epoch. 2d822524 and d3fd7a51 changed the result cache and the routing, so a bisection should start there. There is no test yet.

## The timing

Edits per second in the saturated phase of single requests, in three alternating pairs:

| Build | First | Second | Third |
|---|---|---|---|
| c592f110 | 14,390 | 11,663 | 21,258 |
| 889bcd22 | Exit code 1 | 14,059 | Exit code 1 |

A run with a wrong answer has no figure, so this shows no cost either way.
