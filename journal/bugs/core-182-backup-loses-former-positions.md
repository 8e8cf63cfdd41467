# core-182: a backup of a restored index loses the events' earlier positions, so its restore delivers events twice

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: **high** (doubled and reordered feed events, pull and push, with no fault and no error; the defect is stored in the backup).
- Promise: B2, B4, O13; docs/backup.md "A consumer skips those that it has received since the backup".
- Trigger: on more than one node: back up with a lagging consumer, which then receives those events; restore; back up before the restored consumer has passed them (for example while it is still paused); restore that backup.
- Cause: **2e2504d8**. `EventTransfer.readPage` filters positions by `request.consumer.listFeeds()`, but `ConsumerConfig.write`/`read` do not carry `formerFeeds` (`read` passes `List.of()`). On every leader other than the coordinating node, `ownFeeds` is only the current feed, and `retainPositions` drops all earlier positions. The former cursor then matches nothing. It does not depend on the feature level. Filtering in the coordinator (or the command) needs no change of the wire format.
- Script: `second_restore_forgets_first_cursor.py` (`--control`: one node). Reproduced at cab55f31.
- `VIOLATION: of 200 events, these were delivered twice: {'pull': 130, 'push': 130}`
- The repository's own `history/restore_history_check.py` also fails, 2 of 2 at e4af91a6: `VIOLATION: {('audit', 'duplicate'): 632, ('audit', 'reordered'): 539}`.
