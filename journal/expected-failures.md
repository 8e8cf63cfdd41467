# Tests that are expected to fail

Release 0.2.0 had about 140 [known bugs](findings). Each open one needs a test that shows it without failing CI.

| Option | Result |
|---|---|
| Rewrite the testers' scripts as Java tests | Not tried: about 10,000 lines, and a fix brings its own Java test. |
| Run every script in CI | Rejected. They take 20 minutes or more on 32 cores, and many depend on a race. |
| Accept any failure of a listed script | Rejected: a broken set-up would look like the bug. |
| One list with a pattern for each violation; CI runs the quick, deterministic lines | Chosen. A `manual` line can go stale until someone runs `bin/reproduce`. |

## Bugs that had no script

| Id | Result |
|---|---|
| J6, J10, J11, J20, J21, J27, J29, J38, J40 | A new script shows the first case that the findings name. |
| J9, J13, J19, J22, J39 | A script shows only `trust-disk`; the fence override; `rescore`; `YYYY` and `_shards.total`; the log line. |
| J8, J12, J17, J18 | Shown in the simulator only: `MembershipChangeLossTest` (the second of the three cases), `WrongValueTest`, `StaleCoordinatorRefreshTest`, `HealthTest` (several indices). |
| J35 | A script shows only the mappings: 78 indices with 900 KB of `_meta` each exhaust a heap of 332 MiB. |
| J32 | The eased draft with a stall of 800 ms every 2 s now passes with varied queries, and is an ordinary test. With one repeated query, 93 of 7,500 searches are shed. The case of expensive searches has no test. |
| J24 | Shown only through core-8. |
| J15, J25, J31, J33, J34, J36 | No reproduction was attempted. J15 needs OpenSearch and its benchmark data; J31, J33 and J34 need a machine of their own to saturate; J25 and J36 have no known trigger. |
