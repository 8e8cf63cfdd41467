# search-43: `bench` reports right scores as wrong

The bug was in the benchmark's checker, not in the server. It showed while the cost of the fixes since 0.4.0 was timed, on 32 otherwise idle cores:

```sh
bin/cedarline bench edits --listings 100000 --warmup 6s --duration 4s
```

| Build | Runs that exited with 1 |
|---|---|
| c592f110 (0.4.0) | 0 of 3 |
| 889bcd22 and 2edeae4a | 6 of 9 |
| 889bcd22 on a busy machine, with a third of the edits | 0 of 2 |

The failed runs had 2 to 54 wrong answers, each a `match` hit whose score differed from the expected one by 0.1% to 5%.

## Cause

The checker fetched 500 answers, which takes about 6 s, and only then asked for the epoch and its statistics. The last phase grows the index by more than
a quarter, so an epoch is due, and the publisher looks every 5 s. The answers from before that epoch were compared with its statistics.

Two runs that printed the epoch's id before and after the answers showed it. The id changed in the run that failed, and stayed in the run that passed.
The checker of 0.4.0 is the same code; its three passes were luck.

The wrong guess was a regression of the result cache or the routing (2d822524, d3fd7a51), because only a few answers differed and only the new build failed.
Few differ because the epoch begins early among the answers. The scenario sends no searches before the check, so no result is cached.

## Fix

`WorkloadRun` reads the epoch's id before the answers and after the statistics, and fetches both again if it changed. After five attempts it fails with an
error that names the setting. No bound on a score was widened. Beginning an epoch before the check was rejected: it would empty the result caches, whose stale
entries the check exists to find.

## Test

`BenchIT.fetchesAnswersAgainIfAnEpochBeginsBetweenThem` begins an epoch through a proxy after half of the answers. Without the fix it gets 23 wrong answers.
