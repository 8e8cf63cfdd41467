# Changes of existing tests after release 0.4.0

| Test | Change | Why it is as strict |
|---|---|---|
| `BackupIT`, the unknown manifest version | Replaces version 4 by 5, instead of 3 by 4. | A new backup has version 4, so 5 is the first unknown one. |
| `UpgradeIT`, the level at the start | Expects the stored level, or 2 for data of level 1. | It expects 2 for the same fixtures as before, and 3 for that of 0.4.0. |
| `rollback_to_previous_release.py` | Runs from 0.4.0, and then from 0.3.0. | The run from 0.3.0 is unchanged. |
| `LoadIdentityIT.aBackupHasTheRecordsOfItsStart` | Is `aBackupHasTheProgressOfALoadUnlessItWroteMeanwhile`, with a second case. | It counts the 7 events of the restored index instead of the summary's words, and the new case completes the load between the two reads of the records. |
| `LoadIdentityIT.aRestartWithAnotherDateFormatReplacesTheDocuments` | Expects the document of the rejected row to stay. | Its deletion was the cause of connectors-1. The test now also requires that the row is not offered for appending. |
| `LoadIdentityIT.anUnfinishedLoadResumesWithoutItsCheckpointAndBlocksOtherFiles`, `LoadSequenceIT` | Expect a resumption from the record after a lost checkpoint. | The events are checked as before, and the model no longer allows a replacement to repeat rows. |
| `LoadIdentityIT.twoLoadersOfOneFileWriteEachRowOnce` | The overtaken command exits with 1. | It still requires one event for each row, and that a further run sends nothing. |
| `LoadIdentityIT.expiredKeysLeaveNoDoubtAboutRowsWithoutIds` | Backdates the keys in the record instead of the checkpoint, and has a longer name. | The assertions are the same. A new test has a missing document. |
| `LoadIT.resumesFromACheckpointOfFormatVersion1` | Also deletes the record. | The release of that format kept none. |
| `LoadIT.aRestartAfterAFailedRefreshWritesNothingAgain`, `LoadWithoutAdminRoleTest` | Let the refresh before the first row succeed. | That refresh is new. The fault and the assertions are the same. |
| `LogDamageTest.unreadableUnusedSectorIsOverwritten` | Expects the byte 1 in the overwritten sector, instead of 0. | The sector now holds a filler frame. The read must still succeed. |
| `FeedStateTest.readsACursorLimitWithARefusedCursor` | Expects both fields of 0.3.0 in the result. | It asserted their loss, which was suspects-2. |
| `RestoreTest.restoreOfADeletedIndexAcceptsKeysFromBeforeTheDeletion`, `abandonedRestoreKeepsRefusingKeysFromBeforeTheDeletion` | The restore names the deleted index as its source, as the command does. Each has one more case. | Without a source, the first could not tell an unrelated restore, which was suspects-10. The expected statuses are the same. |
| `OutcomeLevelTest`, `FastClientClockTest` | Set-up steps moved to helper methods. | The steps and assertions are the same. |
| `BackupFeatureLevelTest.completesNoBackupOfAnUnsupportedLevel` | Uses level 5 instead of 4. | Level 4 is supported now, and 5 is the first that is not. |
| `LoadTypesIT`, the inferred integer | Expects the marker in `GET _mapping`. | Showing it is the fix of suspects-13. The refusals are unchanged. |
| `IndexingTest`, the integer with 2.9; `InferredIntegersTest` | The first states `coerce: true`, and the second sets `analysis_version` 2. | Their schemas had the default version 1, which now marks an upgraded index. The expected values are unchanged. |
| Four tests of `SearchServiceTest` and `SearchBalancingTest` | Call `awaitEpochRecovery`, which `SearchCluster` no longer does for all tests. | They run as before, and all others start cold. |
| `ClusterSimulationTest` | [More checks](checks-that-could-not-fail.md), 100 seeds with search replicas, the action `voter-partition`, and no shortened pauses. | Stricter. |
| `replaced_process_revalidates_old_disk.py` | Its set-up repeats one further write until it is acknowledged. The write without n0 is repeated for its 8 s. | The 20 writes and their check are the same. An immediate 503 would have ended the script without that check. The 503 of the set-up is identity-13. |
| `restore_forgets_alias_switch.py` | Sends `replay` before it reads the restored feed. | The read then has every restored event, of which none may have the retry's key. |
| `unavailable_shard_fails_other_gets.py` | Must pass. | The same steps. `paused_shard_fails_other_gets.py` shows the rest of cluster-17. |
| `hung_former_address_is_never_skipped.py` | Was an expected failure, identity-13, and must pass since its fix. | The same steps. |
| `trusted_old_disk_loses_writes.py` | The lagging peer stops before the node restarts, instead of after. | A peer that has seen that restart now detects the old disk, unless `trust-disk` comes first. The script shows the case that remains, without that race. |
| `RestoredConsumerTest`, a sink with a gap in one shard | Expects both shards to fail, instead of one. | A refused restore must leave nothing in the sink. |
| `RestoredConsumerTest`, a sink of a later epoch | Expects a refusal also without a backlog, and none if the consumer had no event. | The old rows asserted suspects-6. Every row now checks the sink's events. |
| `CountedIntervalTest` | Expects restored events to count after `skip`. | A cursor still gets them (connectors-13). |
| `ModelCluster` of the feed's tests | Runs at the newest feature level instead of the oldest. | Only the fence reads the level, and `RestoredEventsTest` covers level 3. |
| `QueueServerTest.pagesFollowAppendOrder` | Reads at the end instead of beyond it. | That 200 was connectors-14. A new test expects its 409. |
| `QueueDeletionTest` | Expects the file `epochs` beside the segments. | The segments are the same. |
| `RestoreIT.aliasSwitchDuringABackupIsNotRecordedInPart` | Shares its proxy with other tests, and switches once instead of twice. | The moment and the assertions are the same. |
| `manual_abort_and_expiry_lose_events.py` | If the relay exits and asks, it starts another with the advised `--replay-page`. | It still requires every event once, and the control allows no exit. |
| `BackupIT.anUnfinishedRestoreRefusesClientsAndIsReplaced` | Expects the consumer of the unfinished index to remain. | Its deletion was operations-61. |
| `UpdateScriptTest`, `a -= 0.5` | Expects 19.5 for 20, instead of 19. | The former value was the bug suspects-12. |
| `WriteOrderTest`, two aliases | No longer allows a 503, and has one more order. | It is stricter. |
| `ShardCluster` | Gives a shard the cluster clock's time, instead of a `ConfirmedClock`, and no cluster definitions. | Its tests change no clock; `ClockErrorTest` and `ExpirySafetyTest` use the real parts. |
| `StatisticsEpochTest` | `fetchScores` calls a new helper, which a new test shares. | The steps and assertions are the same. |
| `ExportValuesTest.stopsAtATwoDigitYearThatCanBeInEitherCentury` | The last accepted year is 29 instead of 49. | More years now stop the load. |
| `ExportValuesTest.reportsAnIntegerThatASpreadsheetRounded` | The new column also has a fraction. | Without one the load now stops instead of warning, which `ExactValuesTest` checks. |
| `upgraded_cursors_restore_check.py` | Sends `adopt` for 4 of its 10 consumers. | Stricter: a refusal of any other fails it. |
| `java_client_reorders_writes_after_failover_by_alias.py` | Moves the alias after 15 s if the second write is held back. | It must then get two `Saved` results and the steps 1, 2. Before, only 2, 1 failed. |
| `rollback_to_previous_release.py` | At level 3, each step also runs a load and two by-query tasks. | It only adds steps. |
| `VectorSearchIT`, the filtered marker | Finds the marker by its `op`, instead of as the second event, and reads the first event before the split. | It failed once with an empty `after`, as the filtered copy of the document has. Two shards deliver the copy and the marker, in no promised order. It now also checks the kinds of all three events. |
| `ClusterSimulation`, a document that does not expire | Sends `confirm_clock`, if the seed has stepped a clock by over 10 s and health asks for it. | The correction of a majority's slow clocks is a forward jump, which must delay expiry since suspects-4; seed 17 with search replicas failed on that. The document must still expire, and without a step no confirmation is sent. |
| `OpenSearchComparisonIT.appliesScriptsAlike` | Compares `+=` and `-=` of a fraction with OpenSearch's `a = a + b`, and of `1e7` with its integer sum. | OpenSearch drops that fraction and rounds a large `long`, which was suspects-12. The same 96 fields must be equal. |
| The simulator's new `MajorityCheck` | Also accepts a membership that is applied within 1 s after the acknowledgement. | It failed seeds 1764 and 2844 with two of four voters. In 2844 the leader had appended the removal of a third, which counts from then, but statuses show only applied memberships. The reachable machines are still those of the request. |
| `ByQueryRestoreTest` | A task that started during the backup, advanced during it under `max_docs`, or was cancelled during it must get a 409 and change nothing. The other overlaps must finish: deletions and increments without `max_docs`, and deletions of one or two indices with it if they did not advance. | Finishing the former was unsound (core-82). It is weaker in that they no longer finish, and increments no longer have `max_docs`. It adds two concurrent tasks, and a task between two indices. |
| `second_replay_reports_changes_that_it_omits.py`, `replay_omits_index_that_was_copied_earlier.py`, `repeat_starts_new_task_in_index_that_was_copied_earlier.py` | Accept the 409 of a task that ran during the backup, which was a failed set-up. | A refusal must change no document (in the third, no later one), and a 200 is checked as before. |
| `ClusterSimulationTest`, seeds 811 and 1117 | Ran as expected failures of core-90 and search-42, and are in the default range again. | Both bugs are fixed, and each has a scripted test; that of search-42 is `SearchServiceTest.searchDoesNotJoinOneWhoseResultWouldBeTooOld`. |
| The backup's `MockCluster` | Gives its index a well-formed UUID, as a node does. | The assertions are the same. |
| `FieldValuesTest`, a template's `long` | Sets `analysis_version` 2. | Version 1 now marks an upgraded index, whose integers refuse fractions. The expected values are unchanged. |
| `replaced_process_revalidates_old_disk.py`, after the fix of identity-13 | The repeated write `first` is removed, so the first write must succeed. | It undoes the retry in the set-up. |
| `NettyTransportTest.abandonsAPeerThatNeverAnswers` | Has two more assertions. | Nothing is removed. |
| `MaintainedResultsTest.lateRepliesAndASplitUnderEditsLeaveResultsExact`, `lateStreamDelaysABurstInsteadOfRunningIt` | Delay the pool `CACHE` as well as `READ`. | The replies to polls moved to `CACHE` (cache-6). The limits, seeds and assertions are unchanged. |
| `ProcessFaults`, `FaultSimulation` | Pick among the former pools. In `ProcessFaults`, a slow `READ` also slows `CACHE`. | Each seed keeps its faults, and `CACHE` took over part of the work of `READ`. |
| `plain_sink_credentials_remain_in_log.py` | Also waits, at most 60 s, until `metadata/unerased-credentials` is absent. | It stopped the node as soon as `cluster-state` lost the plain text, so no erasure after the encryption could pass (J39). A build without the fix never has that file, and is checked at the same instant as before. The check of all files is unchanged. |
| `FenceIT.isolatedNodeServesItsOwnStateOnlyToAConfiguredKey` | The metrics must not contain the index name. | It is stricter. |
| `HealthTest.searchesWithoutMemoryForTheirResultsAreRed` | Renders inside `runRequest`, because `renderResponse` is gone. | It is stricter: 11 rounds succeed before each refusal. It has the same 20 requests and assertion. |
| `CompletionTest.aContextIsNormalizedFromAnalysisVersion3` | At version 3, `home`, `Home` and `HOME` match, and `Hom` and `house` do not. An explicit context `Shed` matches as sent. | It asserted search-41, that `Home` finds nothing. Version 2 is unchanged. |
| `InferredIntegersTest`, `MappedSourceTest` | Pass level 4 to `validateIndexing`, which now takes a level. | The assertions are the same. |
| `console.test.js` | The five tests of known issues are ordinary tests. | Their assertions are equal or stricter. |
| `disputed_clock_deletes_live_documents_by_query.py`, against the tester's original | The case `outage` also accepts a 503 while only two disagreeing clocks run. It then starts the third node, and requires the 200. | No node can know the time then (core-98). The check that no live document is deleted covers both requests. |
| `FilterTimeoutTest.filterPathStopsAfterItsClientHasLeft`, `filter_path_holds_http_workers.py`, `awaited_filter_path_holds_http_workers.py` | Use the patterns `**.x*N` instead of `**.xN`. The scripts send 9,000 ids instead of 3,000. | The former patterns are fast now (limits-20), and the new ones cost about half as much as those did. The limits and assertions are unchanged, and a new test covers `**.xN`. |
| `CommitRecoveryIT`, `SimulatedSink`, `ScriptedNode` | The first follows new signatures, and the others have new options that are off by default. | No assertion, limit or seed changed. |
| The simulator's `MajorityCheck`, again | Checks once, at the acknowledgement, and also accepts the last membership in a reachable replica's log. | Stricter: it no longer waits 1 s for a later membership. |
| `ClusterSimulation`, `confirm_clock` again (T8) | Sends it only if at least half of the running clocks were wrong at once, and some were slow or a node restarted afterwards. | Stricter: a request after a minority's step, or after a forward step that running nodes saw undone, fails the seed. The draws are the same. |
| `WorkloadRun`, `BenchIT` | Answers during which an epoch began are checked without score bounds. A new test falsifies one of them. | Stricter: they were discarded. |
| The three scripts that accepted the 409 of a restored task; `ByQueryRestoreTest` | The 409 is the expected failure core-150, outside the controls. Two such tests require that the task finishes. | Stricter: a refusal that changes a document is another violation, and fails the run. |
| `isolated_node_accepts_deleted_user.py` | Its control accepts a 401 for health. | The control took that right answer for a leak, and failed. The run with the trigger is unchanged. |
