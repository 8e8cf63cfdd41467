# T5: nothing in CI notices a format change without its feature level

Found by a review of [feature-levels.md](../feature-levels.md). Such a change breaks a rolling upgrade or its rollback, and only a manual
run of `experiments/rolling-upgrade.sh` would have shown it.

A list of the format versions of level 1 was considered. It would miss the likeliest mistake, a new JSON field or command without
any new version.

`upgrade/rollback_to_previous_release.py` now runs in CI. It builds release 0.2.0 from the Git history, upgrades three nodes one
at a time and rolls them back, with writes, feeds, expiry and the three tasks in each mix. It takes about 80 s, beside the other scripts.

It caught a planted bug: with `LeaderLog` logging its epoch at level 1, the node of 0.2.0 exited, and health never became green.

At first it covered no secured cluster, replica copy or backup. Its nodes now use TLS and change credentials, each release rebuilds a wiped
node from the other, and 0.2.0 restores a backup of this build. That takes about 105 s. It caught a second planted bug, a manifest of version 2 at level 1.

`upgrade_with_unfinished_work.py` kills 0.2.0 during a rollover, a replica copy and a load, and requires this build to finish all three. It passes;
no bug was planted. It is not in CI, because its set-up is a race on a busy machine. Both scripts cover only the messages that their workloads send.
