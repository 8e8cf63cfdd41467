"""Single requests within the documented limits end a node with an OutOfMemoryError (L2).

Arguments that do not start with "--" select cases by name. The control sends a smaller form of each
request.
"""

import sys
import time

from limits_support import list_stopped_nodes, log_request, print_log_matches, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

CASES = {
    "analyze_mapping_filters": (
        "/_analyze",
        {
            "text": "a",
            "char_filter": [{"type": "mapping", "mappings": ["a=>" + "a" * 100]}]
            * (2 if CONTROL else 5),
        },
    ),
    "analyze_shingle_filters": (
        "/_analyze",
        {
            "text": "a b c d " * 100,
            "tokenizer": "standard",
            "filter": [{"type": "shingle", "output_unigrams": False}] * (2 if CONTROL else 40),
        },
    ),
    "bulk_invalid_index_name": (
        "/" + "a" * (256 if CONTROL else 16_000) + "/_bulk",
        b'{"delete":{"_id":"1"}}\n' * 50_000,
    ),
    "match_on_path_hierarchy": (
        "/listings/_search",
        {"query": {"match": {"category": "a/" * (100 if CONTROL else 32_000)}}},
    ),
}


def main():
    selected_names = [name for name in sys.argv[1:] if not name.startswith("--")] or CASES
    failed_names = []
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"analysis": {"analyzer": {"path": {"tokenizer": "path_hierarchy"}}}},
                "mappings": {"properties": {"category": {"type": "text", "analyzer": "path"}}},
            },
        )
        send_checked(url, "PUT", "/listings/_doc/1?refresh=true", {"category": "home/lamps"})
        for name in selected_names:
            log_request(url, "POST", *CASES[name], timeout=60, length=100, label=f"{name}: ")
            time.sleep(2)
            if list_stopped_nodes(cluster):
                failed_names.append(name)
                cluster.restart(cluster.nodes[0])
                wait_until(
                    lambda: try_request(url, "GET", "/listings/_count")[0] == 200,
                    60,
                    "search after the restart",
                )
        print_log_matches(cluster, context_line_count=0)
    return f"the node exited in the cases {failed_names}" if failed_names else None


run_reproduction(main)
