"""W27, F14, W16: a clock that drifts is never compared with the others, and sets stored times.

The clock of the metadata leader falls 120 s behind the two others, by 4 s every 1.2 s. The client's
clock is right.
1. The client notes the time, and writes 60 documents to 6 shards. A consumer with that time as its
   `start` must get all of them.
2. The client writes with a UUIDv7 key, the index is deleted and created again, and the client
   retries. That must get a 422.
--control makes the same change in one step of 120 s, which the node overrules.
"""

import time

from history_support import FaultCluster, create_uuid7, get_epoch_millis, start_with_faketime
from writes_support import index_documents, read_events

from cluster import (
    CONTROL,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)


def check_start_time(url):
    start_millis = get_epoch_millis()
    time.sleep(1)
    index_documents(url, "listings", {f"L{number}": {"price": 1} for number in range(60)})
    send_checked(url, "PUT", "/_feed/late", {"index": "listings", "start": start_millis})
    lag_millis = start_millis + 1000 - min(event["timestamp"] for event in read_events(url, "all"))
    event_count = len(read_events(url, "late"))
    if event_count == 60 and lag_millis <= 10_000:
        return None
    health = send_checked(url, "GET", "/_cluster/health")["status"]
    return (
        f"timestamps are up to {lag_millis} ms behind the two right clocks, and the consumer that "
        f"starts 1 s before the writes got {event_count} of 60 events; health is {health}"
    )


def check_recreated_index(url):
    key = {"Idempotency-Key": create_uuid7()}
    first_status, _ = send_request(url, "PUT", "/offers/_doc/1", {}, key)
    send_checked(url, "DELETE", "/offers")
    send_checked(url, "PUT", "/offers")
    status, _ = send_request(url, "PUT", "/offers/_doc/1", {}, key)
    if status == 422:
        return None
    return f"a UUIDv7 key got {first_status}, and {status} after its index was created again"


def main() -> str | None:
    with FaultCluster(3, uses_faketime=True) as cluster:
        start_with_faketime(cluster)
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        send_checked(cluster.urls[0], "PUT", "/offers")
        send_checked(cluster.urls[0], "PUT", "/_feed/all", {"index": "listings"})
        cluster.wait_for_green()
        time.sleep(3)
        leader_index = find_metadata_leader_index(cluster)
        for offset_seconds in [-120] if CONTROL else range(-4, -121, -4):
            cluster.set_clock_offset(cluster.nodes[leader_index], offset_seconds)
            time.sleep(1.2)
        time.sleep(10)
        if find_metadata_leader_index(cluster) != leader_index:
            raise RuntimeError("the metadata leader has changed")
        url = cluster.urls[leader_index - 1]
        return "; ".join(filter(None, [check_start_time(url), check_recreated_index(url)])) or None


run_reproduction(main)
