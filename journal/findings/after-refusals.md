# Open findings after guesses became refusals

Models found these on real processes, in a second test of the changes after 0.3.0. Each was repeated, and passed without its trigger,
except history-11, which was run once. No fix has been tried.

| Id | Steps | Cause |
|---|---|---|
| retries-15 | While an alias is switched, send one bulk that writes an id through the alias with `n=1`, and then to the new index with `n=2`. Both succeed in the new index, and the result is `n=1`. | `WriteCoordinator.repeatFencedWrites` sends the fenced item again after the direct item has committed. |
| history-11 | Write with a UUIDv7 key from a clock that is 2 s ahead, delete the index, create it again, and retry. | [The floor is a time of the cluster](../history-4-two-step-alias-switch.md), not the latest time of a saved key. |
| history-12 | Write with a UUIDv7 key, delete the index, kill a restore of it, delete the unfinished index, create it again, and retry by the index's name. The retry gets 201. | `WriteHistoryPlanner.beginsRestore` clears the floor, and nothing sets it again. |
| clients-131 | Move an alias during the load of a bulk file whose action lines name it, and resume with `--index` as advised. | The action lines then name another index than the option. |
| clients-132 | Load a file, and add 1,000 further load records. Then `--restart` with another `--date-format` and `--append --allow-duplicates` writes nothing; the file of new rows for a bulk file holds its items with ids; and `--id-field` from another state directory is not refused. | `DerivedIdPlanner` recognises the file only by its record. |
| clients-133 | Load a file with a new integer column without the role `admin`, apply the printed mappings, and write `1.5`. | The printed mappings lack the [marker of an inferred integer](../inferred-integers.md). |

One more was fixed at once: a file of rejected rows lacked the values that proved a decimal comma, so `1.200` was loaded as 1.2. The advice now names the option.

## Leads that were not tried

- A refused restore still stores its marker in the sink.
- A later epoch is accepted after a start from old disks and a rollback of the sink, if no events were restored.
- A source cluster that returns after a restore delivers its backlog again.
- A node with a fast clock is trusted if it restarts just before its last peer counts as stopped.
- The relay's first probe record loses its marker, and the transactional id then expires.
- A paused process gets SIGHUP when the shell that started its test exits. That may explain J25 and T6.
