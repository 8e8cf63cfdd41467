"""One PUT /{index} with an unpaired surrogate in index.analysis stops every node, also after
restarts (R15, L4).

The pattern is the usual JavaScript expression for emoji. The control writes it with regex escapes
instead of JSON escapes.
"""

import time

from limits_support import list_stopped_nodes, log_request, print_log_matches, restart_all_nodes

from cluster import CONTROL, Cluster, run_reproduction, send_checked

PATTERN = r"\ud83d[\ude00-\ude4f]" if CONTROL else "\ud83d[\ude00-\ude4f]"


def wait_for_stopped_nodes(cluster, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline and len(list_stopped_nodes(cluster)) < len(cluster.nodes):
        time.sleep(0.5)
    return list_stopped_nodes(cluster)


def main():
    with Cluster(3, memory="3gb") as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings/_doc/1", {"title": "lamp"})
        log_request(
            cluster.urls[0],
            "PUT",
            "/drafts?timeout=5s",
            {
                "settings": {
                    "analysis": {
                        "char_filter": {
                            "no_emoji": {
                                "type": "pattern_replace",
                                "pattern": PATTERN,
                                "replacement": "",
                            }
                        },
                        "analyzer": {
                            "default": {"tokenizer": "standard", "char_filter": ["no_emoji"]}
                        },
                    }
                }
            },
        )
        stopped_nodes = wait_for_stopped_nodes(cluster, 10)
        if not stopped_nodes:
            return None
        print_log_matches(cluster, max_count=1, context_line_count=1)
        stopped_after_restarts = []
        for _ in range(2):
            restart_all_nodes(cluster)
            stopped_after_restarts.append(wait_for_stopped_nodes(cluster, 25))
        return (
            f"nodes {stopped_nodes} exited; after each of two restarts of all nodes, these "
            f"exited: {stopped_after_restarts}"
        )


run_reproduction(main)
