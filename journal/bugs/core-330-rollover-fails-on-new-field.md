# core-330: a rollover failed on a field that was added while it ran

**Open.** A run of all scripts found it, on a busy machine at 9f2b7ada. The third rollover of `tasks/rollover_changes_dynamic_field_type.py` ended with
`document [weight_2_1-2] does not fit the new mappings`, because 2.5 would be truncated in a `long`. The script had sent 2.5 and 3 for that new field in one bulk, and its statuses matched the active mappings.

A second run passed on an idle machine, and so did one on d1ffc035, which settles nothing. The cause was not traced. The message suggests that the two generations inferred different types in a race between shards.
The result depends on that race, so the script cannot be a strict expected failure.
