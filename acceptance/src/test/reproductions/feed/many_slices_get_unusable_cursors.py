"""feed-30 (F8): a cursor gets a 400 at its first use, although no commit followed its read.

128 slice readers start twice from their committed positions while a shard is unavailable. They
continue in random order once it is back. --control has 32 slices.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

READ_PATH = "/_feed/audit/_read"
SLICE_COUNT = 32 if CONTROL else 128


def read_first_cursor(url: str, slice_id: int) -> str:
    body = {"slice": {"id": slice_id, "max": SLICE_COUNT}}
    return call_checked(url, "POST", READ_PATH, body)["cursor"]


def read_slices_during_outages(nodes) -> str | None:
    with ThreadPoolExecutor(32) as executor:
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": settings})
        call_checked(nodes[0].url, "PUT", "/_feed/audit", {"index": "listings"})
        [row] = call_checked(nodes[0].url, "GET", "/_cat/shards?format=json")
        leader = next(node for node in nodes if node.name == row["node"])
        url = next(node.url for node in nodes if node != leader)
        for outage_number in (1, 2):
            write_documents(url, "listings", [(f"L{number}", {}) for number in range(500)])
            leader.kill()
            cursors = list(executor.map(read_first_cursor, [url] * SLICE_COUNT, range(SLICE_COUNT)))
            leader.start()
            wait_for_green(nodes)
            random.Random(outage_number).shuffle(cursors)
            results = [
                call_api(url, "POST", READ_PATH, {"cursor": cursor, "wait": "0s"})
                for cursor in cursors
            ]
            if errors := [body["error"]["reason"] for status, body in results if status == 400]:
                return f"outage {outage_number}: {len(errors)} unused cursors got 400: {errors[0]}"
            event_count = sum(len(read_feed(url, "audit", each, True)[0]) for each in cursors)
            if event_count != 500:
                return f"outage {outage_number}: the slices have {event_count} of 500 events"
    return None


def main() -> str | None:
    with Deployment() as deployment:
        return read_slices_during_outages(deployment.form_cluster(3))


if __name__ == "__main__":
    run_reproduction(main)
