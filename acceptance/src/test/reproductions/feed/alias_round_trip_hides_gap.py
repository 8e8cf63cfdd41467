"""J4 (F11, H10): after its alias moves away and back, a consumer is running with a lag of 0, and
lacks the writes in between.

--control does not move the alias.
"""

from history_support import FaultCluster, read_feed

from cluster import CONTROL, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})

        def move_alias(source, target):
            if not CONTROL:
                send_request(
                    url,
                    "POST",
                    "/_aliases",
                    {
                        "actions": [
                            {
                                "remove": {
                                    "index": source,
                                    "alias": "listings",
                                    "leave_consumers": ["audit"],
                                }
                            },
                            {"add": {"index": target, "alias": "listings"}},
                        ]
                    },
                )

        send_checked(url, "PUT", "/listings/_doc/before", {})
        move_alias("listings-1", "listings-2")
        send_checked(url, "PUT", "/listings/_doc/between", {})
        move_alias("listings-2", "listings-1")
        send_checked(url, "PUT", "/listings/_doc/after", {})
        events, cursor = read_feed(url, "audit")
        send_checked(url, "POST", "/_feed/audit/_commit", {"cursor": cursor})
        status, ids = send_checked(url, "GET", "/_feed/audit"), [event["id"] for event in events]
        if "between" not in ids and status["state"] == "running" and status["last_error"] is None:
            return (
                f"the feed has only {ids}, but state is running, last_error null and lag_events "
                f"{status['lag_events']}"
            )


run_reproduction(main)
