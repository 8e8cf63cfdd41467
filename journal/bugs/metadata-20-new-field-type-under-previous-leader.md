# metadata-20: a leader of 0.3.0 stored a field type of level 3

A model tester added a `completion`, `search_as_you_type` or `percolator` field through an upgraded node, while a node of 0.3.0 led the metadata group.
Only the leader checked the level, and that release has no such check. Its nodes then refused every request to the index, also after a rollback.
The node that receives a definition now checks it too. `upgrade/new_field_type_under_previous_leader.py` tests it. No release had the bug.
