"""B2, B4: after a restore of a backup of a restored index, a consumer receives events again that it
had received from the original index after the first backup. No fault is injected.

A pull consumer and a queue sink receive 200 events after the first backup. The index is restored,
backed up while its consumers are still paused, and restored again. --control backs up through a
cluster of one node. EXECUTABLE selects another release.
"""

import os
import time
from collections import Counter

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until

EXECUTABLE = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
EVENT_COUNT = 200


def replace_by_restore(url, directory):
    for path in ("/_feed/pull", "/_feed/push", "/listings"):
        call_checked(url, "DELETE", path)
    run_checked("restore", directory, "--url", url, executable=EXECUTABLE)


def resume_push_consumer(url):
    call_checked(url, "POST", "/_feed/push/_resume")

    def find_final_status():
        status = call_checked(url, "GET", "/_feed/push")
        return status if status["lag_events"] == 0 or status["state"] == "failed" else None

    time.sleep(1)
    status = wait_until(find_final_status, 40, "delivery")
    print(f"push: {status['state']} {status.get('last_error')}")


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1 if CONTROL else 3, executable=EXECUTABLE)[0].url
        queue = deployment.start_queue(5, EXECUTABLE)
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        sink = {"type": "queue", "url": queue.url, "topic": "push"}
        call_checked(url, "PUT", "/_feed/pull", {"index": "listings"})
        call_checked(url, "PUT", "/_feed/push", {"index": "listings", "sink": sink})
        call_checked(url, "POST", "/_feed/push/_pause")
        write_documents(url, "listings", ((f"L{n}", {"price": n}) for n in range(EVENT_COUNT)))
        first_backup, second_backup = (deployment.directory / name for name in ("first", "second"))
        run_checked("backup", first_backup, "--url", url, executable=EXECUTABLE)
        pulled, cursor = read_feed(url, "pull")
        resume_push_consumer(url)

        replace_by_restore(url, first_backup)
        run_checked("backup", second_backup, "--url", url, executable=EXECUTABLE)
        replace_by_restore(url, second_backup)

        call_checked(url, "POST", "/_feed/pull/_resume")
        pulled += read_feed(url, "pull", cursor)[0]
        resume_push_consumer(url)
        pushed = call_checked(queue.url, "GET", "/topics/push/events?limit=10000")["events"]
        duplicate_counts = {}
        for name, events in (("pull", pulled), ("push", pushed)):
            counts = Counter(event["event_id"] for event in events)
            if len(counts) != EVENT_COUNT:
                return f"{name} has {len(counts)} of {EVENT_COUNT} events"
            duplicate_counts[name] = len(events) - EVENT_COUNT
        if any(duplicate_counts.values()):
            return f"of {EVENT_COUNT} events, these were delivered twice: {duplicate_counts}"
        return None


run_reproduction(main)
