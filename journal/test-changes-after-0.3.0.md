# Tests that changed with the contracts after 0.3.0

Replacing guesses with refusals changed many tests. A model that had not written a change read it against 0.3.0. The lists are the authors'.
The readers found these faults:

- After seed 294 failed, the simulator's `DiskOverride` was made too loose. The seed shows the documented stall J27, so the test was wrong, but the
  correction no longer required a group without a leader at every poll. It does again, after a wait of 3 s.
- The fix of [history-4](bugs/history-4-two-step-alias-switch.md) moved seed 390 into the same stall, with a restarted corrupt voter that had not failed again yet. That wait now
  covers it too. The conditions for trusting a disk are unchanged, but a group that is still without a leader then gets 3 s more to recover.
- The only CI test of the epoch of an idle shard from level 1 had been deleted. It is now in `PullDeliveryTest`.
- One relay script accepted any exit with code 1, and the script of J38 ignored node names. Both are stricter now.
- Three history scripts send `adopt` after every restore, so they cannot notice a needless refusal. That remains.
- `load_resume_ignores_new_mapping.py` no longer resumes after rows that the server rejected. That remains.

## Levels and backups

| Test | Change |
|---|---|
| FeatureLevelTest | Same cases and assertions, with levels 2 and 3 for 1 and 2. |
| UpgradeIT | Expects level 2 after the start. The sink test follows the raise, and adopts a level-1 cursor; same events. Two more fixtures and two more tests. |
| BackupFeatureLevelTest | Same cases one level higher, and refusals of unsupported levels. Its mock is now MockCluster. |
| BackupIT | The unknown manifest version is 4, not 3. Its `_backup` request has the required parameter. |
| RestoreIT.aliasKeepsItsWriteIndexIfItsMembersHaveSeparateBackups | Without aliases.json it now also asserts the refusal, then passes `--alias`; same final assertion. |
| IndexSettingsTest | The assertion about the health text for nodes of 0.2.0 is deleted with that text. |
| AliasConsumersTest, NodeMonitorTest, MutualTlsTest | Set-up only. |
| rollback_to_previous_release, feed_upgrade_check, retry_history_check, upgraded_cursors_restore_check, history_with_definition_changes, hard_bounds_undercount_during_upgrade, released_coordinator_fails_concurrent_changes | Roll from 0.3.0 to level 3, with the same checks. |
| restore_at_level_1_doubles_retry, first_release_accepts_newer_backup, green_with_cut_between_followers | Same checks after the migration to level 2. |
| mixed_health_claims_expiry_is_disabled | Asserts that the rolling upgrade is refused, then makes the same check after a full stop. |
| released_backup_lacks_mapping_history, released_backup_loses_values, released_backups_redirect_alias, released_command_omits_events | Accept only a refusal that changes nothing, follow its advice (a rollover in the first two), and keep the final assertion. |
| released_backup_lacks_alias_history | Expects 422 instead of the original response; still no second write or event. |
| level_1_restore_unbinds_upgraded_consumer | 0.1.0 now takes the level-1 backup; same assertion. |
| experiments/rolling-upgrade.sh | Runs the new release's `verify`, because that of 0.3.0 counts the intended 409 for undated keys as a violation. Same steps, rate and seed. |
| released_command_omits_events, stored_surrogate_fails_backup | Send the newly required `_resolve?action=replay` and `include_histories`. Same assertions. |

## Identity of nodes and clusters

| Test | Change | Strictness |
|---|---|---|
| Simulator's `DiskOverride.releasePermanentStalls` | **Changed after seed 294 failed.** A corrupt voter reopened and briefly elected a leader, so the simulated operator missed the documented permanent stall (a suspect and a lost voter). It now requires that the suspect waits for the lost voter for the whole timeout, and that the group then has no leader. | Same timeout, seeds and invariants. It no longer requires that the group had no leader at every poll. |
| `DiskOverride.hasLostConfirmer` | One lost peer, not only all, justifies `trust-disk` for a sole metadata voter. | Looser on availability; follows the identity-6 rule. |
| `OldDiskTest.soleMetadataVoterDoesNotWaitForANodeThatHadStopped` | Replaced by `...WaitsForAStoppedNodeUnlessItWasDrained`. | The contract changed (identity-6). The old assertion remains for a drained node. |
| `SeedPollerTest`, `RejoinTest` | Replaced by `JoinTest`, on whole simulated nodes. | The ranking is gone. Without the right UUID no cluster is joined, which includes the remnant and drained cases; with it, a drained node now rejoins. |
| `IdentityFaults` | The foreign node also takes an address while a member is empty. The duplicate gets the UUID. | Stricter. |
| `SimulatedCluster`, `SimulatedNode` | Give all nodes the UUID once the cluster forms, without a restart. | Set-up only. |
| `FormationTest.nodeOfAnotherClusterDoesNotJoin` | The foreign node has no configured UUID, or it would not start. | Same assertions. |
| `IdentityAdmissionTest.peerWithoutAnIdentityIsRefused` | Its level-1 half is deleted. | Level 1 is gone. |
| `operations_support.py`, and scripts that bootstrap themselves | Configure the UUID; `empty_sole_seed_joins_former_cluster.py` starts its new node without one. | Set-up only. |
| `cursor_skips_after_first_level_disks`, `cursor_without_epoch_skips_after_old_disks`, `refused_sink_is_accepted_after_sink_change`, `restore_ignores_cursor_limit`, `restore_accepts_cursor_of_later_old_disk`, `restore_accepts_refused_sink` | Confirm the restored sole node (`start_trusted`). | Set-up only. |
| `machine_replaced_before_upgrade_is_trusted.py`, `procedure_history_check.py` | Upgrade by a full stop; start from 0.3.0 and raise to level 3. | Same checks. |

## Idempotency keys

| Test | Change, and why it is as strict |
|---|---|
| AliasSwitchTest, three bulk tests; WriteCoordinatorTest.retriedBulk...; IdempotencyIT.oneHeader... | A different bulk expects the 422 whose carried result equals the original exactly. The identical bulk is also checked. |
| AliasSwitchTest: staleWrite..., laterWrite..., two retryUnderAnotherName..., dualWritesNeedTwoKeys..., ...ClocksStepBack... | One key under two names expects the ambiguous refusal, with the same write counts. The clock test has a new row. |
| AliasSwitchTest.retryOfADualWrite... | Was @KnownIssue core-33. Its dual write is now refused, so it makes one before the switch, and checks more switches and both bodies. |
| AliasSwitchTest.keyThatPredatesADeletion... | Its third row asserted history-4 (200). It expects 422, before and after the creation. |
| RestoreTest, two tests of switch times | The field is gone. One test checks that the merged history lists the former index once. |
| DerivedIdTest | Level 1 cannot run. Header keys derive the same ids, and a test command sets the migration's mark. attemptsThatRaceWithTheRaise... is deleted: no raise from level 1 exists. |
| support/history_load.py | Only after a partial resend of a request, `earlier_result` is checked as that attempt's response. |
| retries/alias_switch_check.py | Exact under 0.3.0 alone and under this build alone. While both run (and after the rollback), only an outcome of another name allows replay, skip or 422. |
| retries/: dual_write_* (many aliases, second switch), restore_redates_*, retry_doubles_after_{alias_rollback,clock_correction,second_alias_moves}, stale_node_*, switch_during_restore_* | Expect the ambiguous 422 and an unchanged document, or follow it with a second key that must be applied. |
| j02, j03, noop_reveals_* | Expect the 422 with the result, the 409, and equal answers. |
| verify's AliasSwitcher | Creates its tokens with UUIDv7 keys, because undated ones now prevent the deletion of its former indices. No check changed, and the deletion's check runs under faults. |

## Cursors, sinks and expiry

- FeedSimulationTest: the level-1 run of each seed is deleted with that level; the other run keeps its seeds. ModelCluster's epoch ids are shifted by 32 bits, like real ids.
- SimulatedSink.restore/setCursor no longer turn the sink into a tokenless one (which would now fail for that reason alone); assertions unchanged.
- FeedServiceTest.cursorWithoutAToken...: now also asserts both refusals before the adoption; the later assertions are unchanged. refusedSinkStaysRefused...: same refusal, with the message "lacks the token". Two tests that ran a cluster at level 1 are replaced by FeedStateTest, UpgradeIT's cursors, and the scripts cursor_skips_after_first_level_disks and cursor_without_epoch_skips_after_old_disks.
- FeedTimelineTest: same table, with "30, 4000" now LATER (asks) instead of accepted. The three tests of tokenless and refused cursors become one in which every tokenless position after the start is unverified (stricter).
- FeedCursorTest: two former cursors gained the epoch of their timeline; assertions unchanged.
- RestoreIT: two cursorless reads send `replay` first and expect the same events; the edited sink is still refused, with another message.
- UpgradeIT.appendsTheBacklog...: follows the raise; for level-1 data it asserts the refusal, adopts, and expects the same events.
- ClockErrorTest.soleNodeExpiresByAForward...: the live document must now outlast 11 minutes and a restart (was 9 minutes), and expire after the confirmation.
- Scripts: the Python sinks store tokens. restore_repeats_committed_events, second_restore_repeats_events and first_level_cursor_with_unavailable_range assert the refusal and keep their counts.
- restore_history_check, procedure_history_check and upgraded_cursors_restore_check send `adopt` after each restore (their faults elect leaders after the backup; restore_history_check timed out without it), and the last also waits until the level can be raised. restored_cursors_check, restore_drops_undelivered_events and writer_blocks_replacement_by_restore send `replay` for a client without a cursor. restored_cursors_check also adopts a later epoch when asked. All keep their exactly-once checks, seeds and limits.

## Search

- **history_checker.py, S11** (also history_load.py, promises.md S11, S12, R8): accepts `scroll_id_reused_exception` only if the client recorded that this was the scroll's first id and an earlier attempt may have been sent. Any other use of that error is a violation, and other errors are judged as before. The workload and its random draws are unchanged. New mutation `refuse_unused_scroll_id`.
- StorefrontIT: `firstScrollIdAdvances...` and `scrollEndsOnlyIf...` became `secondUseOfFirstScrollIdIsRefusedOnEveryConnection` (400 on the same connection too, which was allowed an empty page) and `emptySecondPageOfScrollCanBeRetried`.
- first_id_loop_fails_on_two_pages.py and scroll_through_rolling_upgrade.py assert the refusal; the latter follows the latest id in both orders of old and new coordinator.
- conformance.yml: four OpenSearch scroll cases that loop on the first id are now "unsupported" (passed 281 -> 277); the rollover pattern no longer allows `dry_run`.
- RankingTest.pagesOfARescoreThatLowersScores... and rescored_pages_repeat_hits.py: their cases assert the 400; a new test requires equal order for changing sizes in all five modes.
- TaskTest.rolloverKeepsTheMappingsThatItOmits: the omitted `norms: false` is now expected to stay.
- Level 1 removed: two `...AtLevel1` cases of AggregationExamplesTest, the level-1 run of SearchOverloadTest; SearchServiceTest names the level-2 fetch RPC. LinearAnalysisTest uses the version-2 `unique`.

## Rows without ids

- LoadIdentityIT: the tests of the deleted guesses (paths, links, id logs, legacy lookups) are replaced by tests of the refusals, with the same triggers (copy, move, link, respelling, retyping, reordering, restore, 0.2.0 checkpoints) and exact feed contents. Five tests are unchanged. A 0.2.0 row in flight with other bytes now needs --uncertain-rows. aResumedLoadKeepsItsConversionsInAnIndexThatHasBecomeStrict and anIndexWithTemplatesIsLoadedIfMappingsAreForbidden are deleted: an unmapped column under a template is now refused (LoadTypesIT).
- LoadSequenceIT: same seeds and step count, new model, and three more kinds of step. It predicts every refusal, exit code, event and the number of ids. Its keyword template is an explicit keyword, and 02134 is 2134, because both are now refused.
- LoadIT: two tests assert the refusal instead of an incremental --restart. Deleted: two on templates (now in LoadTypesIT), two that load unmapped columns under a template, and one on ids by path.
- 20 scripts clients/load_{doubles_*,rereads_*,lookup_*,skips_correction_of_misread_dates} keep their triggers and final counts; load_new_rows follows a refusal's advice, and accepts no other failure. load_doubles_codes_after_rollover makes its first load with 0.3.0. load_rereads_* also counts searches.
- load_{derives_ids_*,merges_file_*,skips_corrected_rows,skips_respelled_rows,skips_file_*,skips_linked_*,skips_row_that_*,skips_rows_of_*}: same expected counts, reached with --append --allow-duplicates. load_doubles_rows_without_state_after_new_option expects exit 1 for the new option. load_counts_refused_rows_as_unchanged adds --append.
- load_history_check.py: same faults and checker; after the refusal it checks the number of new rows and loads them. upgrade_with_unfinished_work.py: expects the refusal, then finishes with the earlier command; same counts.

## Column types

- InputTest: 13 tests of the removed template prediction (from fractionsStayAsWrittenUnderAKeywordTemplate to mapsOnlyFieldsThatNoTemplateMatches) are replaced by NewFieldsTest, which asserts the refusal and the exact proposal, merges it with the server's IndexSchema, and reads the rows again.
- LoadIT's two template tests moved to LoadTypesIT: same mappings and values, loaded with the proposal; `float` became `double`, and hits are checked too.
- RolloverFieldTypeTest.fieldsWithIntegersAndFractionsKeepTheirTypes: same seeds and workload; instead of only 200s, each write must get 400 exactly if it has a fraction and its field is a long.
- IndexSchemaTest.mapsNewFieldsByTemplateOrFirstValue: compares after removing the hidden marker.
- Scripts load_{bypasses_date*,bypasses_template*,converts_*,leaves_*,maps_*,rounds_*,truncates_*,indexes_*}: accept a refusal only with an empty index, repeat the load with its proposal, and keep their final assertions. load_resume_{misreads_dates*,rejects_saved*,doubles_rows_with_dynamic_templates} and load_needs_admin_role_beside_template first require the refusal and apply the proposal. load_resume_{ignores_rollover,sends_numbers*} follow the stop with --restart. load_resume_ignores_new_mapping asserts the refusal for the strict index, then interrupts the load under dynamic: false.
- tasks/rollover_changes_dynamic_field_type.py: same workload; a bulk item may now fail, but only with the refusal of a fraction.

## Relay and credentials

- KafkaLostCommitIT: expiry cases expected exit 1; now expect every event once (two partitions). The no-Read cases expect the new refusal. Kills now happen during the repair.
- KafkaLostMarkerIT: the unknown outcome expected an exit; now expects every event once. TransactionOutcomeTest went with its class.
- KafkaRelayRestartIT.anIdleRelayRecords... replaced by a stricter case that kills the relay before the other transaction ends.
- CommitRecoveryIT: same cases on the new classes.
- late_commit_on_old_brokers_loses_events.py and lost_cursor_marker_on_old_brokers_repeats_events.py became relay_refuses_old_brokers.py.
- relay_loses_events_after_lost_commit_marker.py arms its kill before the broker restarts, since the relay now repairs without a further edit.
- relay_needs_undocumented_permission.py also expects the refusal without Read.
- deleted_cursor_with_deposed_leader_repeats_events.py kills at the commit of events instead of any record (the probe record comes first).
- isolated_node_accepts_deleted_user.py: health may answer, without names or problems.
