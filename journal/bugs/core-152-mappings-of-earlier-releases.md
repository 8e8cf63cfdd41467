# core-152 to core-154: mappings of earlier releases

Open. These were limits in the manual, without a test. A model reproduced them on real processes; no fix was tried. Each script is expected to fail, and passes with `--control`.

| Id | Symptom | Cause | Script |
|---|---|---|---|
| core-152 | During an upgrade, 19.5 gets a 201 in an inferred integer, and matches the term 19. | The shard's leader validates, and 0.3.0 ignores the marker. A first attempt sent the write through a node of 0.3.0 without moving the leadership, and did not show it. | `upgrade/previous_node_truncates_inferred_integer.py` |
| core-153 | Four token filters of an upgraded index differ from those of a new one. | Its queries must match its stored terms, so it keeps `analysis_version` 1. | `upgrade/first_analysis_version_differs_from_opensearch.py` |
| core-154 | After a restore, a search misses a keyword of 300 characters that the source found. | A backup of level 1 has only the latest mappings, and `restore` takes an `ignore_above` of 256 for the unchanged default. | `backup/first_level_restore_misses_lowered_ignore_above.py` |

**Not reproduced:** a document that an earlier release indexed by id only (J16). Release 0.1.0 saved a term of 40,000 characters under the `keyword` analyzer, which exceeds Lucene's limit.
After the upgrade, a search for another field found the document.
