"""A pattern that only JIT-compiled code can compile is accepted; a JVM with cold code exits or
fails its replica (R15).

The script repeats the creation until the node's regex compiler is warm enough to accept it. The
control nests 100 groups.
"""

import time

from limits_support import (
    list_stopped_nodes,
    log_request,
    print_log_matches,
    restart_all_nodes,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, wait_until

GROUP_DEPTH = 100 if CONTROL else 1500


def main():
    with Cluster(3, memory="3gb") as cluster:
        url = cluster.urls[0]
        definition = {
            "settings": {
                "analysis": {
                    "char_filter": {
                        "nested": {
                            "type": "pattern_replace",
                            "pattern": "(" * GROUP_DEPTH + "a" + ")" * GROUP_DEPTH,
                        }
                    }
                }
            }
        }
        for _ in range(200):
            if try_request(url, "PUT", "/drafts?timeout=5s", definition)[0] != 400:
                break
            time.sleep(0.1)
        else:
            return None
        write_status, _ = log_request(url, "PUT", "/drafts/_doc/1", {"title": "lamp"}, length=80)
        stopped_nodes = list_stopped_nodes(cluster)
        restart_all_nodes(cluster)
        try:
            wait_until(
                lambda: (
                    try_request(url, "GET", "/_cluster/health?wait_for_status=green&timeout=1s")[0]
                    == 200
                ),
                75,
                "green health",
            )
            return f"nodes {stopped_nodes} exited after the creation" if stopped_nodes else None
        except TimeoutError:
            print_log_matches(cluster, max_count=1, context_line_count=1)
            get_status, _ = try_request(url, "GET", "/drafts/_doc/1?timeout=3s")
            health = try_request(url, "GET", "/_cluster/health?filter_path=status,problems")[1]
            return (
                f"nodes {stopped_nodes} exited, and a write got {write_status}; 75 s after a "
                f"restart a get has status {get_status}, "
                f"stopped nodes are {list_stopped_nodes(cluster)}, and health is {health}"
            )


run_reproduction(main)
