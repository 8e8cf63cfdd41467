"""J5 (B5, X8): a sink cursor that is too high, and that the leader has passed, skips events without
an error.

The script sets the cursor of an empty topic to 5, and then points the consumer at it. --control
leaves that topic's cursor unset.
"""

import time

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, wait_until

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url, queue_url = cluster.urls[0], cluster.queue["url"]

        def read_ids(topic):
            return [
                int(event["id"])
                for event in send_checked(queue_url, "GET", f"/topics/{topic}/events")["events"]
            ]

        send_checked(url, "PUT", "/listings")
        send_checked(
            url,
            "PUT",
            "/_feed/audit",
            {"index": "listings", "sink": {"type": "queue", "url": queue_url, "topic": "first"}},
        )
        for number in range(10):
            event_id = send_checked(url, "PUT", f"/listings/_doc/{number}", {})["_event_id"]
        wait_until(lambda: len(read_ids("first")) == 10, 30, "delivery to the first topic")
        if not CONTROL:
            send_checked(
                queue_url,
                "POST",
                "/topics/second/append",
                {
                    "version": 1,
                    "index_uuid": event_id.split("_")[0],
                    "consumer_uuid": send_checked(url, "GET", "/_feed/audit")["uuid"],
                    "batches": [
                        {"range": "00000000-ffffffff", "start": 0, "from": 0, "to": 5, "events": []}
                    ],
                },
            )
        send_checked(
            url, "PUT", "/_feed/audit/_sink", {"type": "queue", "url": queue_url, "topic": "second"}
        )
        wait_until(
            lambda: (
                9 in read_ids("second")
                or send_checked(url, "GET", "/_feed/audit")["state"] == "failed"
            ),
            30,
            "delivery or refusal",
        )
        time.sleep(3)
        status, ids = send_checked(url, "GET", "/_feed/audit"), read_ids("second")
        if ids != list(range(10)) and status["state"] == "running":
            return (
                f"the sink has only {ids}, with state running, lag_events {status['lag_events']} "
                f"and last_error {status['last_error']}"
            )


run_reproduction(main)
