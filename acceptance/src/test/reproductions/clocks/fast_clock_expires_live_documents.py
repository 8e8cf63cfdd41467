"""J1 (H8, B1): a leader whose wall clock is two days ahead deletes documents that expire
tomorrow.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster, read_feed

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(3, uses_faketime=True) as cluster:
        for node in cluster.nodes:
            cluster.kill(node)
            cluster.restart(node)
        cluster.wait_for_green()
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"expiry.field": "expires", "expiry.interval": "1s"},
                "mappings": {"properties": {"expires": {"type": "date"}}},
            },
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        for number in range(10):
            send_checked(
                url,
                "PUT",
                f"/listings/_doc/{number}",
                {"expires": int((time.time() + 86400) * 1000)},
            )
        for _ in range(5):
            leader = cluster.find_shard_leader("listings")
            cluster.set_clock_offset(leader, 0 if CONTROL else 2 * 86400)
            time.sleep(3)
            cluster.set_clock_offset(leader, 0)
        missing_count = sum(
            send_request(url, "GET", f"/listings/_doc/{number}")[0] == 404 for number in range(10)
        )
        delete_count = sum(event["op"] == "delete" for event in read_feed(url, "audit")[0])
        if missing_count:
            return (
                f"{missing_count} of 10 unexpired documents are deleted; the default feed has "
                f"{delete_count} delete events"
            )


run_reproduction(main)
