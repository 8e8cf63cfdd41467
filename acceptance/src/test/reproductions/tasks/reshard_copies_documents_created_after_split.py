"""H2: an opted-in consumer gets `reshard` copies of documents that no shard has inherited.

docs/housekeeping.md promises "a `copy` per inherited document". Documents are created while a
reshard cleans up. Those whose event id names a child shard were created after the split.
--control creates them after the task has completed.
"""

from history_support import FaultCluster
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, wait_for_task


def main() -> str | None:
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        index_documents(url, "listings", {f"L{number}": {} for number in range(30_000)})
        send_checked(
            url, "PUT", "/_feed/all", {"index": "listings", "origins": ["client", "reshard"]}
        )
        task = send_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 2})["task"]
        if CONTROL:
            wait_for_task(url, task)
        for batch in range(50):
            index_documents(url, "listings", {f"new-{batch}-{number}": {} for number in range(10)})
        wait_for_task(url, task)
        events = read_events(url, "all")
        later_ids = {
            event["id"]
            for event in events
            if event["op"] == "create" and "00000000-ffffffff" not in event["event_id"]
        }
        if not later_ids:
            raise RuntimeError("no document was created after the split")
        if copy_count := sum(
            event["op"] == "copy" and event["id"] in later_ids for event in events
        ):
            return f"{copy_count} of {len(later_ids)} documents from after the split have a copy"


run_reproduction(main)
