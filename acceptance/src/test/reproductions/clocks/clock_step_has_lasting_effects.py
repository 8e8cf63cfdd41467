"""H7, H11: the metadata leader's wall clock is one day ahead for a few seconds. Two effects remain
after it is corrected.

Scheduled repairs stop, and every new UUIDv7 key that is written through an alias that moved
meanwhile gets 422. FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock
unchanged.
"""

import time

from history_support import FaultCluster, create_uuid7, get_error_type

from cluster import CONTROL, run_reproduction, send_checked, send_request, wait_until


def main():
    with FaultCluster(3, uses_faketime=True) as cluster:
        for node in cluster.nodes:
            cluster.kill(node)
            cluster.restart(node)
        cluster.wait_for_green()
        url, failures = cluster.urls[0], []

        def count_repairs():
            return len(send_checked(url, "GET", "/_tasks")["tasks"])

        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", {"settings": {"repair.interval": "3s"}})
        wait_until(lambda: count_repairs() >= 2, 60, "scheduled repairs")
        rows = send_checked(url, "GET", "/_cat/nodes?format=json")
        leader = cluster.nodes[
            next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")
        ]
        cluster.set_clock_offset(leader, 0 if CONTROL else 86400)
        time.sleep(2)
        repair_count = count_repairs()
        send_checked(
            url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove_index": {"index": "listings-1"}},
                    {"add": {"index": "listings-2", "alias": "listings"}},
                ]
            },
        )
        wait_until(lambda: count_repairs() > repair_count, 60, "repair during the clock step")
        cluster.set_clock_offset(leader, 0)
        time.sleep(5)
        repair_count = count_repairs()
        time.sleep(30)
        if count_repairs() == repair_count:
            failures.append("no repair starts in 30 s, with index.repair.interval 3s")
        responses = [
            send_request(each, "PUT", "/listings/_doc/L1", {}, {"Idempotency-Key": create_uuid7()})
            for each in cluster.urls
        ]
        if refusals := [get_error_type(body) for status, body in responses if status == 422]:
            failures.append(
                f"35 s after the correction, new UUIDv7 keys get {refusals[0]} on "
                f"{len(refusals)} of 3 nodes"
            )
        if failures:
            return (
                "; ".join(failures)
                + f"; health is {send_checked(url, 'GET', '/_cluster/health')['status']}"
            )


run_reproduction(main)
