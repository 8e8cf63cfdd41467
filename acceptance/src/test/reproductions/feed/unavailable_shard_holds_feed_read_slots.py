"""core-14: pull reads of an unavailable shard hold all read slots, and block the feeds of available
indices.

Sixteen slices read an index whose only node is killed. --control kills the node, but runs no slice.
"""

import threading
import time

from core_support import log_progress, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

SLICE_COUNT = 16
MAX_READ_SECONDS = 4


def read_slice(url, slice_id, stop_event):
    while not stop_event.is_set():
        try_request(
            url,
            "POST",
            "/_feed/archive/_read",
            {"slice": {"id": slice_id, "max": SLICE_COUNT}, "wait": "1s"},
            timeout=120,
        )
        time.sleep(0.2)


def main():
    with Cluster(3) as cluster:
        send_checked(cluster.urls[0], "PUT", "/drafts", {"settings": {"number_of_replicas": 0}})
        cluster.wait_for_green()
        owner = cluster.find_leader()
        url = next(node["url"] for node in cluster.nodes if node is not owner)
        send_checked(url, "PUT", "/listings", {})
        send_checked(url, "PUT", "/_feed/archive", {"index": "drafts"})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        cluster.wait_for_green()
        stop_event = threading.Event()
        for slice_id in range(0 if CONTROL else SLICE_COUNT):
            threading.Thread(
                target=read_slice, args=(url, slice_id, stop_event), daemon=True
            ).start()
        cluster.kill(owner)
        time.sleep(8)
        send_checked(url, "PUT", "/listings/_doc/L0", {})
        durations = []
        for _ in range(3):
            start_time = time.monotonic()
            page = send_checked(url, "POST", "/_feed/pricing/_read", {})
            durations.append(round(time.monotonic() - start_time, 2))
            log_progress(f"{len(page['events'])} event in {durations[-1]} s")
        stop_event.set()
        if sorted(durations)[1] > MAX_READ_SECONDS:
            return f"reads of one event from an available index took {durations} s"


if __name__ == "__main__":
    run_reproduction(main)
