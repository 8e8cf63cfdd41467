"""One saved document of 1 MB in a field with html_strip stops indexing on all replicas, also after
a restart (B1, R15).

Its text repeats "<?". The control repeats "<b" instead. OBSERVATION_SECONDS (default 45) is the
wait before and after the restart.
"""

import os
import time

from limits_support import log_request, restart_all_nodes, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 45))


def wait_for_hit(url):
    """Returns whether a search finds the document "later" within OBSERVATION_SECONDS."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        status, response = try_request(
            url, "POST", "/listings/_count?timeout=2s", {"query": {"ids": {"values": ["later"]}}}
        )
        if status == 200 and response["count"] == 1:
            print(f"searchable after {time.monotonic() - start_time:.0f} s")
            return True
        time.sleep(1)
    log_request(url, "GET", "/listings/_count?timeout=2s")
    log_request(url, "GET", "/_cluster/health?filter_path=status,problems", length=400)
    return False


def main():
    with Cluster(3, memory="3gb") as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "analysis": {
                        "analyzer": {
                            "html": {
                                "char_filter": ["html_strip"],
                                "tokenizer": "standard",
                                "filter": ["lowercase"],
                            }
                        }
                    }
                },
                "mappings": {"properties": {"description": {"type": "text", "analyzer": "html"}}},
            },
        )
        cluster.wait_for_green()
        log_request(
            url,
            "PUT",
            "/listings/_doc/large",
            {"description": ("<b" if CONTROL else "<?") * 500_000},
            length=90,
        )
        log_request(url, "PUT", "/listings/_doc/later", {"description": "oak table"}, length=90)
        if wait_for_hit(url):
            return None
        restart_all_nodes(cluster)
        wait_until(lambda: try_request(url, "GET", "/")[0], 60, "response after the restart")
        return (
            f"a later write was not searchable for {OBSERVATION_SECONDS} s; "
            f"searchable within {OBSERVATION_SECONDS} s of a restart of all nodes: "
            f"{wait_for_hit(url)}"
        )


run_reproduction(main)
