"""F9, F18, lead K2: skip for a slice without a cursor drops the restored events of another slice.

Slice 0 has caught up after the backup, and has no cursor, so skip is its documented answer. Slice 1
is behind, and reads from its verified cursor. --control reads slice 1 before the skip.
"""

import re

from connectors_support import create_index, run_checked
from kafka_support import write_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True


def read_slice(url, slice_id, cursor=None):
    """Returns the event ids and the last cursor, or None and the reason of a refusal."""
    event_ids = []
    while True:
        request = {"slice": {"id": slice_id, "max": 2}, **({"cursor": cursor} if cursor else {})}
        status, page = send_request(url, "POST", "/_feed/listings/_read", request)
        if status != 200:
            return None, page["error"]["reason"]
        event_ids += [event["event_id"] for event in page["events"]]
        cursor = page["cursor"]
        if page["caught_up"]:
            return event_ids, cursor


def main():
    with start_single_node() as cluster:
        url, backup_directory = cluster.urls[0], cluster.directory / "backup"
        create_index(url, "listings", shard_count=2)
        write_documents(url, "listings", 20)
        cursors = [read_slice(url, slice_id)[1] for slice_id in (0, 1)]
        for cursor in cursors:
            send_checked(url, "POST", "/_feed/listings/_commit", {"cursor": cursor})
        write_documents(url, "listings", 100)
        run_checked("backup", backup_directory, "--url", url)
        read_slice(url, 0, cursors[0])
        expected_ids, _ = read_slice(url, 1, cursors[1])
        send_checked(url, "DELETE", "/_feed/listings")
        send_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        send_checked(url, "POST", "/_feed/listings/_resume")
        if not CONTROL:
            _, reason = read_slice(url, 0)
            print(f"slice 0: {reason}")
            send_checked(url, "POST", re.search(r"/_feed/\S*action=skip[^\s\]']*", reason)[0])
        event_ids, reason = read_slice(url, 1, cursors[1])
        if event_ids is None:
            print(f"slice 1 was refused: {reason}")
            return None
        summary = f"slice 1 caught up with {len(event_ids)} of its {len(expected_ids)} events"
        print(summary)
        return summary if sorted(event_ids) != sorted(expected_ids) else None


run_reproduction(main)
