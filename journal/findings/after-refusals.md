# Findings after guesses became refusals

Models found these on real processes, in a second test of the changes after 0.3.0. Each was repeated, and passed without its trigger,
except history-11 and parts of clients-134, which were run once. retries-15 and history-12 also occur in 0.3.0. The causes come from reading the code. All are fixed now. The history bugs are in [the entry of history-4](../bugs/history-4-two-step-alias-switch.md), and each other has an entry under its id.

| Id | Steps | Cause |
|---|---|---|
| retries-15 | While an alias is switched, send one bulk that writes an id through the alias with `n=1`, and then to the new index with `n=2`. Both succeed in the new index, and the result is `n=1`. | `WriteCoordinator.repeatFencedWrites` sends the fenced item again after the direct item has committed. |
| history-11 | Write with a UUIDv7 key from a clock that is 2 s ahead, delete the index, create it again, and retry. | [The floor is a time of the cluster](../bugs/history-4-two-step-alias-switch.md), not the latest time of a saved key. |
| history-12 | Write with a UUIDv7 key, delete the index, kill a restore of it, delete the unfinished index, create it again, and retry by the index's name. The retry gets 201. | `WriteHistoryPlanner.beginsRestore` clears the floor, and nothing sets it again. |
| clients-131 | Move an alias during the load of a bulk file whose action lines name it, and resume with `--index` as advised. | The action lines then name another index than the option. |
| clients-132 | Load a file, and add 1,000 further load records. Then `--restart` with another `--date-format` and `--append --allow-duplicates` writes nothing; the file of new rows for a bulk file holds its items with ids; and `--id-field` from another state directory is not refused. | `DerivedIdPlanner` recognises the file only by its record. |
| clients-133 | Load a file with a new integer column without the role `admin`, apply the printed mappings, and write `1.5`. | The printed mappings lack the [marker of an inferred integer](../inferred-integers.md). Under `dynamic: strict`, the advice to pass `--mappings` also gets a 403. |
| clients-134 | `--decimal-separator comma` stores a latitude of `13.405` as 13405. `--date-format` makes other date columns text, and with `M/d/y` stores `1/31/24` in the year 24. `1 234,567` beside `2.5` becomes 1234567. A column with only addresses like `192.168.100.101` becomes a `double`, and one of `+1.5` text. In NDJSON, `"1.5 "` and `" 007"` pass the checks of a `long`. | Both options cover the whole file. The others were not traced. |

One more was fixed at once: a file of rejected rows lacked the values that proved a decimal comma, so `1.200` was loaded as 1.2. The advice now names the option.

## Leads that were not tried

- A refused restore still stores its marker in the sink.
- A later epoch is accepted after a start from old disks and a rollback of the sink, if no events were restored.
- A source cluster that returns after a restore delivers its backlog again.
- A node with a fast clock is trusted if it restarts just before its last peer counts as stopped.
- The relay's first probe record loses its marker, and the transactional id then expires.
- A paused process gets SIGHUP when the shell that started its test exits. That may explain J25 and T6.
