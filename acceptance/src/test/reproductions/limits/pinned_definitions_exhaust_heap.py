"""L2, B1: one write with a new dynamic field stops nodes while by-query tasks run on an index
with a large definition, and they run out of memory again at each start.

The index has 2.4 MB of search synonyms, a seventh of the budget for definitions, and 24 throttled
tasks, of at most 32. The first change of its definition copies the former one into every task.
--control writes a document without a new field. EXECUTABLE selects another release, TASK_COUNT the
number of tasks, and TRIGGER=synonyms replaces the write by an update of the synonyms.
"""

import os
import time
from pathlib import Path

from history_support import encode_ndjson, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked

RULE_COUNT = int(os.environ.get("RULE_COUNT", 40_000))
TASK_COUNT = int(os.environ.get("TASK_COUNT", 24))
OBSERVATION_SECONDS = 45
RULES = [f"productword{each}, alternative{each}, otherspelling{each}" for each in range(RULE_COUNT)]


def create_index(url):
    analysis = {
        "filter": {"catalog": {"type": "synonym_graph", "synonyms": RULES}},
        "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "catalog"]}},
    }
    properties = {
        "title": {"type": "text", "analyzer": "standard", "search_analyzer": "search"},
        "seller_id": {"type": "integer"},
        "hidden": {"type": "boolean"},
    }
    body = {"settings": {"analysis": analysis}, "mappings": {"properties": properties}}
    send_checked(url, "PUT", "/listings", body)
    lines = [
        line
        for number in range(100 * TASK_COUNT)
        for line in ({"index": {"_id": f"L{number}"}}, {"seller_id": number % TASK_COUNT})
    ]
    if send_checked(url, "POST", "/listings/_bulk?timeout=60s", encode_ndjson(lines))["errors"]:
        raise RuntimeError("the bulk has errors")


def start_tasks(url):
    parameters = "wait_for_completion=false&scroll_size=1&requests_per_second=0.001&timeout=90s"
    for seller_id in range(TASK_COUNT):
        body = {"query": {"term": {"seller_id": seller_id}}, "doc": {"hidden": True}}
        send_checked(url, "POST", f"/listings/_update_by_query?{parameters}", body)


def send_trigger(url):
    if os.environ.get("TRIGGER") == "synonyms" and not CONTROL:
        body = {"analysis.filter.catalog.synonyms": [*RULES, "sofa, couch"]}
        return try_request(url, "PUT", "/listings/_settings", body, timeout=40)
    source = {"seller_id": 1} if CONTROL else {"seller_id": 1, "color": "red"}
    headers = {"Idempotency-Key": "edit-1"}
    return try_request(url, "PUT", "/listings/_doc/new", source, headers, timeout=40)


def repeat_trigger(cluster):
    """Retries as a client does, through each node in turn. Returns the statuses."""
    statuses = []
    for url in cluster.urls * 3:
        statuses.append(send_trigger(url)[0])
        if 200 <= statuses[-1] < 300:
            break
    return statuses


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
        state_file = Path(cluster.nodes[0]["data_directory"], "metadata", "cluster-state")
        create_index(url)
        start_tasks(url)
        cluster.wait_for_green()
        print(f"cluster-state has {state_file.stat().st_size} bytes")
        print(f"the trigger got the statuses {repeat_trigger(cluster)}")
        exited = wait_for_exits(cluster)
        print(f"cluster-state has {state_file.stat().st_size} bytes")
        if not exited:
            print(try_request(url, "GET", "/_cluster/health")[1].get("status"))
            return None
        if not count_heap_errors(cluster):
            raise RuntimeError("a node has exited without an OutOfMemoryError")
        for node in exited:
            cluster.restart(node)
        exited_again = wait_for_exits(cluster)
        return (
            f"{len(exited)} of 3 nodes exited, and {len(exited_again)} after a restart;"
            f" their logs have {count_heap_errors(cluster)} OutOfMemoryErrors"
        )


run_reproduction(main)
