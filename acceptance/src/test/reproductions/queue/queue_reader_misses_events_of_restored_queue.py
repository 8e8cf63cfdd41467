"""K3, K5, lead U6: a reader beyond the end of a restored queue gets 200, and misses events.

The queue is restored from a copy while its consumer is paused. The reader polls at its offset,
which is beyond next_offset. The refill then interleaves the shards in another order. --control
restarts the queue with its own files.
"""

import collections
import shutil

from connectors_support import create_index
from kafka_support import write_documents

from cluster import (
    CONTROL,
    run_reproduction,
    send_checked,
    send_request,
    start_single_node,
    wait_until,
)

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url, queue = cluster.urls[0], cluster.queue
        data_directory = queue["command"][queue["command"].index("--data") + 1]
        copy_directory = cluster.directory / "queue-copy"
        create_index(url, "listings", shard_count=4)
        sink = {"type": "queue", "url": queue["url"], "topic": "pricing"}
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})

        def wait_for_events(count):
            wait_until(
                lambda: (
                    send_request(queue["url"], "GET", "/topics/pricing")[1]["next_offset"] >= count
                ),
                60,
                f"next_offset of {count}",
            )

        def read_events(offset):
            return send_request(queue["url"], "GET", f"/topics/pricing/events?offset={offset}")

        event_ids = write_documents(url, "listings", 20)
        wait_for_events(20)
        shutil.copytree(data_directory, copy_directory)
        event_ids += write_documents(url, "listings", 100)
        wait_for_events(120)
        received_events = read_events(0)[1]["events"]
        send_checked(url, "POST", "/_feed/pricing/_pause")
        event_ids += write_documents(url, "listings", 100)
        cluster.kill(queue)
        if not CONTROL:
            shutil.rmtree(data_directory)
            shutil.copytree(copy_directory, data_directory)
        cluster.restart(queue)
        wait_for_events(20)
        status, page = read_events(120)
        print(f"the read at offset 120 got {status} {page}")
        if status != 200:
            return None
        send_checked(url, "POST", "/_feed/pricing/_resume")
        wait_for_events(220)
        received_events += page["events"] + read_events(page["next_offset"])[1]["events"]
        counts = collections.Counter(event["event_id"] for event in received_events)
        missing_count = len(set(event_ids) - set(counts))
        summary = (
            f"every read got 200; of 220 events, the reader missed {missing_count}, and got"
            f" {sum(count > 1 for count in counts.values())} twice"
        )
        print(summary)
        return summary if missing_count else None


run_reproduction(main)
