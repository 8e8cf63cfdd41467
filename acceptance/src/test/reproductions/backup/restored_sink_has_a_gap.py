"""J13 (X9): a sink that is restored from before the retained history never gets its events again.

--control keeps the default retention.
"""

import shutil
import time

from operations_support import Deployment, call_api, call_checked, write_documents

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        url, queue = deployment.form_cluster(1)[0].url, deployment.start_queue(9)

        def count_events():
            return len(call_api(queue.url, "GET", "/topics/audit/events")[1].get("events", []))

        def has_failed():
            return call_checked(url, "GET", "/_feed/audit")["state"] == "failed"

        sink = {"type": "queue", "url": queue.url, "topic": "audit"}
        call_checked(
            url, "PUT", "/listings", {"settings": {} if CONTROL else {"feed.retention_bytes": "0b"}}
        )
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        write_documents(url, "listings", [(f"L{number}", {}) for number in range(10)])
        wait_until(lambda: count_events() == 10, 60, "delivery")
        time.sleep(10)  # The shards log the acknowledgement, and then the trim.
        queue.stop()
        shutil.rmtree(queue.data_directory)
        queue.start().wait_for_port()
        wait_until(lambda: has_failed() or count_events() == 10, 60, "refill or refusal")
        if has_failed():
            return f"the consumer has failed, and its sink has {count_events()} of 10 events"


run_reproduction(main)
