"""A repair that never compared one voter reports plain success, and postpones the scheduled repair
(H7).

One follower is killed, and a repair is requested. index.repair.interval is 60s. With --control, the
follower runs.
"""

import time

from leads_support import find_log_lines, send_bulk

from cluster import (
    CONTROL,
    Cluster,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    wait_for_task,
)

INTERVAL_SECONDS = 60


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        metadata_leader = cluster.nodes[find_metadata_leader_index(cluster)]
        url = metadata_leader["url"]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1, "repair.interval": f"{INTERVAL_SECONDS}s"}},
        )
        send_bulk(
            url,
            "/listings/_bulk",
            [
                line
                for number in range(500)
                for line in ({"index": {"_id": f"L{number}"}}, {"price": number})
            ],
        )
        cluster.wait_for_green()

        def run_repair():
            return wait_for_task(url, send_checked(url, "POST", "/listings/_repair")["task"], 60)

        first_start_seconds = time.monotonic()
        complete_result = run_repair()
        time.sleep(30)
        follower = next(
            node for node in cluster.nodes if node not in (metadata_leader, cluster.find_leader())
        )
        if not CONTROL:
            cluster.kill(follower)
        try:
            result = run_repair()
        except TimeoutError:  # A task that waits for the voter is a correct answer.
            return None
        if not CONTROL:
            cluster.restart(follower)
        cluster.wait_for_green()
        time.sleep(max(0, first_start_seconds + INTERVAL_SECONDS + 15 - time.monotonic()))
        scheduled_count = len(send_checked(url, "GET", "/_tasks")["tasks"]) - 2
        has_skipped_voter = find_log_lines(cluster, "goes on without the replicas")
        if (
            has_skipped_voter
            and not result.get("error")
            and result["progress"] == complete_result["progress"]
        ):
            return (
                f"with {follower['name']} down, the task ends like a full comparison: "
                f"{result['progress']}; "
                f"{scheduled_count} scheduled repairs started within "
                f"{time.monotonic() - first_start_seconds:.0f} s of its last comparison"
            )


run_reproduction(main)
