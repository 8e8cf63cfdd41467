# Findings in the fences of aliases and in health, at 3bbd66f0

A model tester wrote this report.

- [metadata-9: raising `max_staleness` while a node is down leaves later changes unacknowledged](../bugs/metadata-9-raised-staleness-blocks-changes.md)
- [metadata-10: a `max_staleness` that a rollover lowers does not hold](../bugs/metadata-10-rollover-lowers-staleness.md)
- [metadata-11: with aliases, `load` and `backup` still fail without a metadata majority](../bugs/metadata-11-aliases-need-metadata-majority.md)
- [metadata-12: green while a voter receives nothing from its shard's leader](../bugs/metadata-12-green-with-cut-link.md)
- [metadata-13: an update that returns 12 bytes gets 413 in a large bulk (minor)](../bugs/metadata-13-large-bulk-refuses-sources.md)

## Covered
- History: `history_check.py --nodes 5 --seconds 310 --seed 4171 --faults ordinary,disk,placement --backups 1`; the existing checker found no violation. 35,832 acknowledged writes, 386,490 delivered events, 68 consumers, 30 tasks, 35 faults and 155 sink faults.
- 70c8de41, one run on 4 nodes: a repair with a killed voter waited through a reshard and two rollovers, and completed after the rebuild. 39 aliases that were added meanwhile were acknowledged and never got a 404. Four kills at the first green, after drains of dead nodes and reboots, left writes and metadata available.
- A backup through a node that is cut from the metadata leader restored a new dynamic field.
- Only the fixes' own scripts, once each, all passing: credential (96161a8e), load sequences (a18a4853), parent's store and overruled clock (306153ab), deletion on a full disk (it may not reach the branch of 7911b7d7).
- Changed tests: RocksDocumentStoreTest is stricter; DrainTest is as strict.
- The load average was 20 to 195. metadata-9 and -11 showed at both ends of 37 to 183, with a pending fence or a 503 that names the cause; their controls ran at 25 to 30.

## Untried leads
- One cut link may keep a repair in `repairing`, rather than `waiting_for_nodes`, for as long as it lasts.
- Four shards with a stopped voter take all repair slots, so healthy shards may go unrepaired.
- Without a metadata leader and the first shard, each credential confirmation queries every shard.
- A restart forgets that a clock was overruled.
- `isChangeOf` matches alias patterns against index names in `definition` changes.
