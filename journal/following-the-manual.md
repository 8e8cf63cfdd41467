# Following the manual

The operator pages were written by those who knew the code. A model that had read no source followed docs/install.md, upgrade.md, runbook.md and
sizing.md, with the pages that they link to and CHANGELOG.md. It ran three secured nodes from the release archives, on loopback and four shared cores,
with heaps of 768 MiB. The previous release was commit 8f3444c5.

## What was tried

| Page | Steps | Result |
|---|---|---|
| Install | `bin/package`, `demo` through a symbolic link, certificates, three nodes, bootstrap | All worked. The demo took 117 s beside a build, with 89 failed requests and no wrong answer. The five failures that it printed were 429s of a warming node. |
| Upgrade | Backup, rolling upgrade, one node back and forward again, raise of the level; one keyed writer throughout | 426 writes were saved, and the feed had 426 events with distinct ids. An early raise, the old `backup` and the old release at level 3 were refused as documented. |
| Runbook | One node killed, then two; restart markers deleted, as by a reboot; a damaged manifest; replacement under the same and a new name; a stopped sink; a failed rollover; restore into a new cluster | The symptoms matched. Every alert and metric that the page names exists. The restored index had all 10,427 documents. |
| Sizing | 300,000 generated documents on one node, and 300 searches | The commands work. That is too small to check the unit costs. |
| Feed | The page's new consumer, killed ten times with SIGKILL, and its node once | It stored 60,000 rows for 60,000 writes, all distinct. |

## Where the pages failed

| Page | Problem | Now |
|---|---|---|
| Runbook | After a damaged directory was emptied as told, the node ran but stayed `down`, because it had no `cluster-uuid`. | The action names the setting, and the symptom has an entry. |
| Runbook | With two rebooted nodes, `trust-disk` on one left the shard without a leader. | It says to run it for each. |
| Runbook | Raising `max_staleness` got a 503 with two of three nodes down, which is when it is needed. | It first offers `allow_stale_search_results`, which worked. |
| Runbook | It omitted credentials, a new node's certificate, and that a new cluster needs empty directories. | Added. |
| Upgrade | `cluster-uuid` and `sink-credentials.key` were only in the changelog, among dozens of items. No command showed how to switch releases. | They are numbered steps. |
| Install | It had no whole configuration, no ports and no final check. Its heap differed from that of the sizing page, and the archive has 146 MB, not 120. | Corrected. |
| Sizing | The commands had no load, and the first never returns. The memory metric was 0 until a search ran. `log/` had 850 MB beside 99 MB of data, unexplained. | The steps are in order, and the disk figure has a worked example. |

## Not tried

The `sudo` and systemd commands, separate machines, the upgrade from level 1, and the firing of alerts. Nor the runbook's entries for slow nodes, refused processes,
stalled leaders, overload, pending fences, failed consumers, full disks and differing replicas.
