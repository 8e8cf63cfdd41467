# Findings in operations

Commit 7e6dc71a, on unchanged processes. The most serious come first. Each `--control` passed (one run each). Causes were read in the code.

## operations-43: one slow fsync during `restore` doubles events in a sink (doubled; NEW since 0.2.0)
- **Promise.** B2, O6; docs/backup.md#undelivered-events.
- **Trigger (ordinary fault, narrow timing).** The backup has undelivered events that the sink has since received. One node's fsync of
  `metadata/cluster-state` takes 8 s, starting when `restore` sends `_pause`. Its log is not delayed.
- **Effect.** That node pushes its shards' restored events while the consumer is paused, and ignores the former cursor. No error.
- **Cause.** `ConsumerRestore.createConsumers` creates a running consumer; the pause and `RestoreReferences` follow. `FencePlanner.addFence`
  skips a restoring index, so each returns after 2 s without that node, and `importEvents` logs events that no fence guards.
- **Script.** backup/stale_node_pushes_restored_events.py: `189 of 600 events are twice in the queue; 189 arrived while the consumer was paused`. 2 of 2.
  A cut link, a pause and a kill at the same moment did not trigger it (one run each).
- **0.2.0.** Not run; it restores no events.
- **Possible fix (untested).** Fence consumer changes of a restoring index too, and log that fence before `_events`; or create the consumer paused.

## operations-42: a low disk blocks the removal of a surplus voter that leads (stall; NEW since 0.2.0)
- **Promise.** R13; docs/placement.md#what-the-controller-does.
- **Trigger (ordinary).** One or all nodes have under 512 MiB usable. The operator lowers `number_of_replicas`, or drains with `allow_shrink`.
- **Effect.** The replicas stay (watched for 60 s), so their space is not freed. The drain has no `problem`.
- **Cause.** `Replica.tick` reports a low disk as `applyBlocked`, so `Leader.canLead` refuses a transfer to that node.
  `MembershipPlanner.planSurplusRemoval` repeats the transfer, and never selects another surplus voter.
- **Script.** disks/low_disks_stall_replica_removal.py: `34 replicas instead of 12`, 2 of 2. With `--one-disk`: 17 instead of 12, 2 of 2.
  With `--drain` (all disks low): 36 instead of 24, one run.
- **0.2.0.** Passes all three in under a second (`--previous`).
- **Possible fix (untested).** Let the controller's transfer go to a voter whose only problem is a low disk.

## operations-44: a restore logs a backlog once per consumer, and does not fit the source's disk (stall; NEW since 0.2.0)
- **Promise.** docs/runbook.md#the-disks-of-a-majority-are-lost. docs/backup.md and CHANGELOG.md name no extra space. An earlier tester listed it as a lead.
- **Trigger (ordinary).** Several consumers lag at the backup, as during an outage of their queue.
- **Effect.** `_events` gets 429 for two minutes, `restore` exits with 1, and the index stays closed. `--no-consumers` would drop all backlogs.
- **Cause.** `IndexBackup.writeBacklogs` and `ConsumerRestore.importEvents` copy the events for each consumer; the source holds them once.
- **Script.** backup/restored_backlogs_fill_disk.py (6 consumers, 900 MiB usable, about 5 minutes):
  `the source took 189 MiB, but restore exited with 1 after 414 MiB, and a get has status 409`. 2 of 2.
- **0.2.0.** Restores the documents, without events (J6).

## operations-41: a backup with definitions beyond 1/32 of the heap does not restore into an equal cluster (stall; NEW since 0.2.0)
- **Promise.** docs/backup.md: settings and mappings "are the source's, even if a new request could not create them".
- **Trigger (plain use, large mappings).** Mappings have grown to between 1/32 and 1/16 of the heap, which is allowed.
- **Effect.** `restore` gets a 400 at index 105 of 110. Indices now open together, so none opens. The error names the remedy: more memory.
- **Cause.** `MetadataLeader.applyCommand` applies `DefinitionBudget`'s limit for new indices to `BeginRestore`.
- **Script.** backup/definition_budget_fails_restore.py (about 3 minutes): `0 of 110 indices are open and 104 unfinished`. 2 of 2.
- **0.2.0.** Passes.

## operations-45: `backup` of 0.2.0 omits the undelivered events of a cluster at level 2 (loss; a remaining case of J6)
- **Promise.** B2; docs/upgrade.md ("a backup keeps each consumer's undelivered events" from level 2). The upgrade steps do not mention the machine that runs `backup`.
- **Trigger (plain use).** The nodes are upgraded and the level is raised, but the backup job keeps the old command. An earlier tester listed it as a lead.
- **Effect.** The backup "is complete". Only `restore` says that the events are missing.
- **Cause.** `BackupRoutes.describeIndex` cannot tell an old command, which never requests events or histories. One line in the upgrade steps would do.
- **Script.** backup/released_command_omits_events.py: `the consumer has 0 of 100 events`. 2 of 2. **0.2.0** has J6.

## operations-46: the runbook's commands fail if the first node of `--url` is frozen (stall; minor)
- **Promise.** docs/commands.md (`--url` is a list of nodes; failover is only implied). An earlier tester listed it as a lead.
- **Effect.** Over HTTP, `status`, `node drain`, `node remove`, `node trust-disk` and `cluster feature-level` wait 60 s and exit with 1.
  `backup` continues after 60 s. Over TLS, the commands that I tried use the next node.
- **Cause.** Only `load` and the relay call `ApiClient.selectResponsiveNode`.
- **Script.** commands/frozen_first_url_fails_commands.py: `commands fail although two listed nodes answer`. Once by the script, and once in a probe.
- **0.2.0.** Has it too.

## Covered without a find
- procedure_history_check.py with a link cut in every step (dropped, reset, one-way) at level 2: 55,321 writes.
- The same with five seeds, zones, mixed releases and the raise: 80,638 writes.
- 60 consumers (all starts, three sets of origins, push and pull, idle and lagging) through five restores, splits, rollovers and a kill: whole events are equal.
- A secured rolling upgrade, with 17 searches and 19 other requests on each node at each step. Only two searches whose results the release fixes differed.
- A backup with a stored key and no metadata majority. Restored events with documents of 4 MiB.
- `cluster up` from 0.2.0: growth from one to four nodes, new ports, lost markers, a rollback.
- A node at 0 usable bytes under load: backup, `restore --as`, reshard, restart and drain; 9,985 writes, each once.

## Untried leads
- The drain of a lagging full node took 70 to 100 s instead of 20, with pauses of 30 s and no `problem` (4 runs; all completed).
  If it stays full, each copy's comparison may wait for ten timeouts of 30 s (`Repairer`, `SliceRepair`).
- `awaitsLaggingVoter` may stall the drain of another node beside a lagging full one, without a reason.
- One low disk may fail the restore of any backlog over 8 MiB, because restored consumers are paused.
- A cluster at level 1 probably accepts the backup of operations-45, which would bring back retries-8.
- `_references` has three JSON tokens per shard, consumer and earlier restore; the limit is 250,000.
