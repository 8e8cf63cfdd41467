"""H12, H5: an isolated node answers 200 under the former mappings after their acknowledged change.

A follower is cut off from the two other nodes, and stays reachable for clients. A search for
"chairs" finds the document "chair" only under the analyzer `english`.
Case "mapping", with default settings: `PUT _mapping` sets that `search_analyzer`.
Case "rollover", with `max_staleness` 40s: a rollover sets that `analyzer`, and its task completes.
Each search starts after the change was acknowledged, so it must find the document or get a 503.
--control makes the change by a synonym update, which waits for the node's search lease.
"""

import time

from history_support import FaultCluster, try_request

from cluster import (
    CONTROL,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    wait_for_task,
)

SEARCH = {"query": {"match": {"title": "chairs"}}}
ANALYSIS = {
    "filter": {"rules": {"type": "synonym_graph", "synonyms": ["lamp, light"]}},
    "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "rules"]}},
}


def change_definition(url, index):
    if CONTROL:
        rules = {"analysis.filter.rules.synonyms": ["chair, chairs"]}
        send_checked(url, "PUT", f"/{index}/_settings?timeout=60s", rules)
    elif index == "mapping":
        title = {"type": "text", "analyzer": "standard", "search_analyzer": "english"}
        send_checked(url, "PUT", f"/{index}/_mapping", {"properties": {"title": title}})
    else:
        title = {"analyzer": "english", "search_analyzer": "english"}
        body = {"mappings": {"properties": {"title": title}}}
        task = send_checked(url, "POST", f"/{index}/_rollover", body)["task"]
        if error := wait_for_task(url, task).get("error"):
            raise RuntimeError(f"the rollover failed: {error}")


def count_hits(url, index):
    status, response = try_request(url, "POST", f"/{index}/_search", SEARCH)
    return response["hits"]["total"]["value"] if status == 200 else None


def check_case(cluster, network, index):
    title = {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
    settings = {
        "analysis": ANALYSIS,
        "search.max_staleness": "40s" if index == "rollover" else "5s",
    }
    body = {"settings": settings, "mappings": {"properties": {"title": title}}}
    send_checked(cluster.urls[0], "PUT", f"/{index}", body)
    send_checked(cluster.urls[0], "PUT", f"/{index}/_doc/L1?refresh=true", {"title": "chair"})
    cluster.wait_for_green()
    time.sleep(3)
    leaders = {
        find_metadata_leader_index(cluster),
        cluster.nodes.index(cluster.find_shard_leader(index)),
    }
    isolated_index = min(set(range(3)) - leaders)
    isolated_url, url = cluster.urls[isolated_index], cluster.urls[min(leaders)]
    network.isolate_nodes([isolated_index], network.BUFFERING)
    change_definition(url, index)
    acknowledged_time = last_wrong_time = time.monotonic()
    if (hit_count := count_hits(url, index)) != 1:
        raise RuntimeError(f"a connected node has {hit_count} hits, expected 1")
    wrong_count = 0
    while count_hits(isolated_url, index) == 0:
        wrong_count, last_wrong_time = wrong_count + 1, time.monotonic()
        time.sleep(0.1)
    network.open_links()
    cluster.wait_for_green()
    if wrong_count == 0:
        return None
    return (
        f"{index}: {wrong_count} searches got 200 without the hit, until "
        f"{last_wrong_time - acknowledged_time:.1f} s after the acknowledgement"
    )


def main() -> str | None:
    with FaultCluster(3) as cluster:
        network = Network(cluster)
        violations = [check_case(cluster, network, index) for index in ("mapping", "rollover")]
        return "; ".join(filter(None, violations)) or None


run_reproduction(main)
