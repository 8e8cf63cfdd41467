"""clients-220 (P5, K3): after a restore of the queue, `DELETE events?before=` without `token`
deletes events that the reader never received.

--control restarts the queue with its own files.
"""

from queue_deletion_after_restore_drops_unread_events import read_across_restore

from cluster import run_reproduction

run_reproduction(lambda: read_across_restore(deletion_has_token=False))
