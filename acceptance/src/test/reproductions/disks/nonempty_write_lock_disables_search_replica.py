"""A search index whose write.lock is not empty is never opened or rebuilt (R2, R5, R15).

One follower is killed, and one byte is written to the write.lock of its search index. --control
leaves the file empty.
"""

import time

from leads_support import find_log_lines, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked, wait_until


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        send_checked(cluster.urls[0], "PUT", "/listings/_doc/L1?refresh=true", {"price": 1500})
        cluster.wait_for_green()
        leader = cluster.find_leader()
        url, follower = leader["url"], next(node for node in cluster.nodes if node is not leader)
        root = cluster.directory / follower["data_directory"]
        commit_file = wait_until(
            lambda: next(root.rglob("segments_*"), None), 90, "search index commit"
        )
        cluster.kill(follower)
        (commit_file.parent / "write.lock").write_bytes(b"" if CONTROL else b"x")
        cluster.restart(follower)
        time.sleep(10)
        try:
            wait_until(
                lambda: try_request(url, "GET", "/_cluster/health")[1].get("status") == "green",
                60,
                "green health",
            )
            return None
        except TimeoutError:
            if not is_running(follower):  # A refused start is a clear answer.
                return None
        health = send_checked(url, "GET", "/_cluster/health")
        lines = find_log_lines(cluster, "lock file")
        print(
            "count through the follower:", send_checked(follower["url"], "GET", "/listings/_count")
        )
        return (
            f"70 s after the start, health is {health['status']} with {health['problems']}; "
            f"{len(lines)} log lines name the lock file"
        )


run_reproduction(main)
