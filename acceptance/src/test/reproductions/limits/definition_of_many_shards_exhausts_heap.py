"""L2, B1: creating an index with 64 shards and 2.4 MB of search synonyms stops every node, and the
nodes run out of memory again at each start, so the other indices are unavailable too.

The definition is a seventh of the documented limit, but each replica holds copies of its own.
--control creates the index with 2 shards. EXECUTABLE selects another release.
"""

import os
import time
from pathlib import Path

from history_support import try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked

SHARD_COUNT = 2 if CONTROL else 64
OBSERVATION_SECONDS = 45
RULES = [f"productword{each}, alternative{each}, otherspelling{each}" for each in range(40_000)]
DEFINITION = {
    "settings": {
        "number_of_shards": SHARD_COUNT,
        "analysis": {
            "filter": {"catalog": {"type": "synonym_graph", "synonyms": RULES}},
            "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "catalog"]}},
        },
    },
    "mappings": {
        "properties": {
            "title": {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
        }
    },
}


def wait_for_exits(cluster):
    """Returns the nodes that have exited when all have, or after OBSERVATION_SECONDS."""
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and any(map(is_running, cluster.nodes)):
        time.sleep(0.5)
    return [node for node in cluster.nodes if not is_running(node)]


def count_heap_errors(cluster):
    paths = [cluster.directory / "launcher.log", *(node["log_file"] for node in cluster.nodes)]
    return sum(Path(path).read_text().count("OutOfMemoryError: Java heap") for path in paths)


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=6, executable=executable) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/orders/_doc/1", {"total": 1})
        status, _ = try_request(url, "PUT", "/listings", DEFINITION, timeout=60)
        print(f"the creation got status {status}")
        exited = wait_for_exits(cluster)
        if not exited:
            return None
        if not count_heap_errors(cluster):
            raise RuntimeError("a node has exited without an OutOfMemoryError")
        for node in exited:
            cluster.restart(node)
        exited_again = wait_for_exits(cluster)
        statuses = [try_request(each, "GET", "/orders/_doc/1")[0] for each in cluster.urls]
        print(f"gets of another index have the statuses {statuses}")
        return (
            f"{len(exited)} of 3 nodes exited, and {len(exited_again)} after a restart;"
            f" their logs have {count_heap_errors(cluster)} OutOfMemoryErrors"
        )


run_reproduction(main)
