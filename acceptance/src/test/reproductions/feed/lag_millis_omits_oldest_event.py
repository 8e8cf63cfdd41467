"""feed-15: lag_millis is the age of a newer event if the oldest one is in a block that is not
sampled (F11).

The backlog of "pricing" has the copies of two other consumers' snapshots, one old edit between
them, and 3,000 new edits. With --control, the index is smaller, so that every block is counted.
"""

import time

from operations_support import Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction, wait_until

DOCUMENT_COUNT = 20_000 if CONTROL else 70_400


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url

        def log_snapshot(name):
            call_checked(url, "PUT", f"/_feed/{name}", {"index": "listings", "start": "snapshot"})
            wait_until(
                lambda: (
                    call_checked(url, "GET", f"/_feed/{name}")["snapshot"]["state"] == "delivering"
                ),
                120,
                "snapshot",
            )

        call_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        write_documents(url, "listings", ((str(number), {}) for number in range(DOCUMENT_COUNT)))
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        log_snapshot("first")
        call_checked(url, "PUT", "/listings/_doc/oldest", {})
        write_seconds = time.time()
        log_snapshot("second")
        time.sleep(15)
        write_documents(url, "listings", ((str(number), {}) for number in range(3000)))
        for _ in range(4):
            age_millis = int((time.time() - write_seconds) * 1000)
            status = call_checked(url, "GET", "/_feed/pricing")
        print(age_millis, status)
        if status["lag_millis"] < age_millis - 5000:
            return (
                f"lag_millis={status['lag_millis']}, but the oldest uncommitted event is "
                f"{age_millis} ms old"
            )


run_reproduction(main)
