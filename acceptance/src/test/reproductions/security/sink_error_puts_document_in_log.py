"""J39 (A3): a sink's error that quotes an event puts the document's text in the node's log.

With --control, the sink's error quotes nothing.
"""

from feed_support import Sink, find_log_lines

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

RUNS_IN_CI = True
PRIVATE_TEXT = "call 030-5550123"


class RefusingSink(Sink):
    def create_response(self, request):
        if events := [event for batch in request["batches"] for event in batch["events"]]:
            reason = "invalid event" if CONTROL else f"invalid event {events[0]['after']}"
            return 400, {"error": {"type": "invalid_event", "reason": reason}}
        return super().create_response(request)


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, sink = (
            cluster.urls[0],
            {"type": "queue", "topic": "audit", "url": RefusingSink(BASE_PORT + 90).url},
        )
        send_checked(url, "PUT", "/listings", {})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        send_checked(url, "PUT", "/listings/_doc/L1", {"note": PRIVATE_TEXT})
        wait_until(
            lambda: "invalid event" in str(send_checked(url, "GET", "/_feed/audit")["last_error"]),
            120,
            "last_error",
        )
        try:
            lines = wait_until(lambda: find_log_lines(cluster, PRIVATE_TEXT), 15, "log line")
        except TimeoutError:
            return None
        return f"the node's log has the document's text: {lines[0]}"


run_reproduction(main)
