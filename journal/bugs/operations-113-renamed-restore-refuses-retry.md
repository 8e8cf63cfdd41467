# operations-113: a bulk's retry gets a 422 after `restore --as`

Open; no fix was tried. A model tester's recorded history (`history_check.py --backups 1`, seed 7108) reported it as its only violation, for 103 items. Release 0.4.0 does the same.

The index name is part of what makes two bulks equal, so the retry under the new name counts as another bulk that shares the key. Each item gets its first answer in `error.earlier_result`, and is not applied again.
A retry through an alias that was moved to the copy was not tried. The checker was left as strict as it was. `backup/renamed_restore_refuses_retry_of_bulk.py` is expected to fail.
