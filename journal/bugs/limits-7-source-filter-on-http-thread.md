# limits-7: one `_mget` blocked the HTTP thread

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** After 10,000 ids with a 14 KB `_source` pattern, the node did not answer health for 30 s.

**Cause.** The response to a small body is rendered on its channel's thread, and `Wildcards` split the whole pattern for each field.
Updates and bulks filter their `_source` in the same way.

**Fix.** `Wildcards` stops at the first literal that is missing. That is not enough, because patterns times fields has no bound. So
`SourceRenderer` renders for 20 ms under a [cancellation check](limits-6-work-after-timeout.md), and then starts again on a search
thread, until the timeout or until the client leaves. A write then gets 504 `outcome_unknown_exception`, never a 4xx.

Rejected: the HTTP workers also run TLS handshakes, and so could still block health. Moving every filtered get would queue it behind searches.

**Tests.** `WorkLimitsIT`; `mget_source_filter_blocks_http_threads.py` passes.

**Cost.** A large filtered response loses 20 ms, and waited for a search thread, which caused [limits-22](limits-22-filter-waits-for-searches.md).
