# clients-221: a feed reader stays on a third slow node (new since 0.4.0)

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: a stall; low, because three slow nodes must be listed in a row. It is the remainder of operations-110.
- Promise: C3. docs/client.md describes the mechanism, but not that the reader then ignores fast nodes.
- Trigger: `feed tail` with three links of 2 KiB/s listed before two fast addresses. By the code, the relay does the same.
- Cause: in `ApiClient.exchange`, the timeout restarts with each part of a body from `timeoutCount >= min(2, urls.size())` on. The third node then never times out,
  so the sticky selector never leaves it.
- Script: `clients/feed_reader_stays_on_third_slow_node.py` (4 minutes). The control, with two slow links, ends in 125 s.
- `VIOLATION: feed tail printed 0 of 4000 events in 240 s, although two of its five addresses are fast`
- 0.4.0: passes, in 184 s (`FEED_EXECUTABLE=$CEDARLINE_0_4_0`).
