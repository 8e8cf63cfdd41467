# Second reading of the test changes after release 0.4.0

The reader is a model that wrote none of the changes. It read the diff of the 180 modified test files from c592f110 to 6479b09e,
and compared the testers' original scripts and support code with their copies in the repository. No test file was deleted or renamed.
It ran no test, so every verdict comes from reading. The authors' reasons are in [test-changes-after-0.4.0](test-changes-after-0.4.0.md).

Two fault tests are less strict than a fix of the product requires. Six tests lost a little coverage. The other changes are
as strict as before, or follow a deliberate fix.

## Less strict

| Test | What it no longer detects | What would restore it |
|---|---|---|
| `ClusterSimulation.findUnexpiredDocument` | It sends `confirm_clock` after a step of over 10 s on any one machine, in either direction. The fix of suspects-4 justifies that only if no majority overrules the step, as [the manual](../docs/housekeeping.md#clock-jumps) says. A node that wrongly demands a confirmation after a minority's step, or after a step ahead that was undone, failed the seed before and passes now. | Record the offsets by machine. Confirm only if clocks that no majority overruled have ended with a forward step, such as the correction of a majority's slow clocks. Fail on any other request that remains. |
| `replaced_process_revalidates_old_disk.py`, the set-up | It repeats a further write for 15 s, where the first write had to succeed. This avoids the open bug identity-13, and follows no fix. The check for lost writes is intact, and `hung_former_address_is_never_skipped.py` shows that bug as an expected failure. | Fix identity-13, and remove the write of `first`. Keep the repetition of `later`, which is stricter. |

## Narrower coverage

| Test | What was lost | What would restore it |
|---|---|---|
| `ClusterSimulationTest.invariantsHoldWithSearchReplicas` | `voter-partition` draws from the shared random generator, so the seeds 1 to 30 have other schedules than before. The record omits this. With 100 seeds and more checks, the test is stricter overall. | Run the seeds 1 to 30 also without that action and its draws. Excluding it by name still draws. |
| `ModelCluster` of the feed's tests | All tests run at the newest feature level. Only the fence in `FormerCursorQuery` reads the level, as recorded, but just one test of `RestoredEventsTest` runs without the fence. | Run `RestoredConsumerTest` at levels 3 and 4. |
| `RestoreTest`, the two tests of keys from before a deletion | Neither restores without a source any more. `abandonedRestoreKeepsRefusingKeysFromBeforeTheDeletion` also waits 1 s between the write and the deletion, which the record omits. Its new key that is 50 s ahead is stricter. | Add the former case: no wait, `beginRestore("first")`, and 422. |
| `VectorSearchIT.aFilterChangesNeitherMarkersNorTheEventsOfAnotherConsumer` | It waits for the first event before the split, so that event's delivery can no longer overlap the split. Finding the marker by its `op` is right, and does not need that wait. | Remove both `awaitEvents(1)`, and check the event with the `op` `create` among the three. |
| `IndexingTest`, the integer with 2.9 | It no longer checks the indexed value of a fraction under the default `coerce`. `InferredIntegersTest` checks only that a current index accepts one. | Add the former row with a current `analysis_version`. |
| `java_client_reorders_writes_after_failover_by_alias.py` | The alias moves after 15 s at the latest, and before only once the second write was visible, within 60 s. If the Java client needs over 15 s to start, the script passes without its trigger. The verdict itself is stricter. | Start the 15 s when the client reports that it sends the bulk. |

## Missing from the authors' record

| Test | Change | Verdict |
|---|---|---|
| `procedure_history_check.py` | Always runs this build's `backup`, instead of a random release's. | Justified: 0.4.0 already documented that an upgraded node refuses the old command. The random draws are the same. It also drops the valid pair of the old command and an old node; choosing the command by the node's release would restore that. |
| `CommitRecoveryIT` | Uses the topic's real id instead of `"id"`, and closes the cursor producer. | As strict. The relay now compares that id. |
| `ClockErrorTest`, two tests | Call `confirmClocks` instead of `confirmWallClock`. | As strict. It is the confirmation since operator-5. |
| `UpdateScriptTest` | Applies scripts with a schema, and the document of `refusesOtherScripts` has more fields. | As strict. The former rows remain, except the recorded one. |
| `upgrade_forgets_alias_switch.py`, `manual_abort_and_expiry_lose_events.py` | Are no longer expected failures. | Stricter. |
| `runner.py`, `test_runner.py`, `test_reproductions.py`, `bin/test` | `RUNS_IN_CI` selects the scripts, bug ids must match whole, and a run without Python fails. | Stricter. The five scripts that ran in CI still do. |
| `credential_check_skips_available_shard.py`, `paced_load_support.py` | Corrected imports. | As strict. |
| `search_support.join_failures` | Ignores empty entries. | As strict. |
| `console.test.js`, `ConsoleIT` | The new test of console-3 kills a second secured node. | As strict. The test after it uses the open cluster. |
| `TokenBoundsTest`, `AnalysisVersionTest`, `AccessControlIT` | More assertions and rows. | Stricter. |
| `IndexingDelayTest`, `SinkAuthorityIT`, `VerifyIT`, `ByQueryFixture` | Steps moved to helper methods. | The same steps, limits and seeds. |
| `FeedServiceTest`, `ConsumerStartRestoreTest`, `ColumnSpellingTest`, `ExportValuesTest`, `CheckpointTest`, `RejectedRowFileTest`, `RecordLoadsTest`, `IdentityAdmissionTest`, `MockCluster`, `SimulatedNode` | Follow new parameters and routes. | The same assertions. |

## Recorded changes that hold

| Verdict | Tests |
|---|---|
| The expected value follows a deliberate fix or a new format | `BackupIT`, `BackupFeatureLevelTest`, `UpgradeIT`, `LoadIdentityIT`, `LoadSequenceIT`, `LoadTypesIT`, `ExportValuesTest`, `LogDamageTest`, `FeedStateTest`, `RestoredConsumerTest`, `CountedIntervalTest`, `QueueServerTest`, `QueueDeletionTest`, `UpdateScriptTest`, `OpenSearchComparisonIT`, `manual_abort_and_expiry_lose_events.py` |
| The set-up differs, and the checks are the same | `LoadIT`, `LoadWithoutAdminRoleTest` (a refresh needs only the role `write`), `InferredIntegersTest`, `RestoreIT`, `OutcomeLevelTest`, `FastClientClockTest`, `StatisticsEpochTest`, `SearchServiceTest`, `SearchBalancingTest`, `ShardCluster`, `restore_forgets_alias_switch.py` |
| Stricter | `WriteOrderTest`, the simulator's new checks and unshortened pauses, `rollback_to_previous_release.py`, `upgraded_cursors_restore_check.py`, `unavailable_shard_fails_other_gets.py` |
| An expected failure of an open bug | `hung_former_address_is_never_skipped.py` has the same steps. `trusted_old_disk_loses_writes.py` stops its peer earlier, because the former order is now detected; it still must show the loss. |

## The testers' scripts

Apart from `java_client_reorders_writes_after_failover_by_alias.py`, the copies have the originals' faults, limits, workloads, seeds and
verdicts. They differ in paths, a port and shared helper functions. `alerts_stall_on_integer_vectors.py` lost its compact JSON when
it was copied, and has it again. The testers' `load_history_check.py` is `history/load_under_faults_check.py`; the older script of
that name is unchanged. The originals that have no copy were not judged.
