"""S1, H9: a get of a document over 16 KiB through an alias answers 404 index_not_found_exception if
one `POST /_aliases` adds a new index and removes the old one while the shard's answer is delayed.

The alias names an index with that document at every moment. The link from the shard's leader to the
coordinator is delayed until the coordinator has the new state, for well under a second. --control
uses a small document. EXECUTABLE selects another release.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)

SOURCE = {"description": "x" * (200 if CONTROL else 20_000)}
SWITCH_COUNT = 5


def create_index(url, name):
    body = {
        "settings": {"number_of_shards": 1, "number_of_replicas": 0},
        "mappings": {"dynamic": False},
    }
    send_checked(url, "PUT", f"/{name}", body)
    send_checked(url, "PUT", f"/{name}/_doc/L1", SOURCE)


def find_shard_leader_index(cluster, name):
    rows = send_checked(cluster.urls[0], "GET", f"/_cat/shards/{name}?format=json")
    leader = next(row["node"] for row in rows if row["prirep"] == "p")
    return [node["name"] for node in cluster.nodes].index(leader)


def get_during_switch(cluster, network, executor, old_name, new_name):
    """Returns (status, body), or None if the metadata leader also leads the shard."""
    metadata_leader = find_metadata_leader_index(cluster)
    shard_leader = find_shard_leader_index(cluster, old_name)
    coordinator = min({0, 1, 2} - {metadata_leader, shard_leader})
    url = cluster.urls[coordinator]
    actions = [
        {"add": {"index": new_name, "alias": "listings"}},
        {"remove_index": {"index": old_name}},
    ]
    arguments = (cluster.urls[metadata_leader], "POST", "/_aliases", {"actions": actions})
    if shard_leader == metadata_leader:
        send_checked(*arguments)
        return None
    send_checked(url, "GET", "/listings/_doc/L1")
    network.set_link(shard_leader, coordinator, Network.BUFFERING)
    result = executor.submit(send_request, url, "GET", "/listings/_doc/L1")
    time.sleep(0.02)
    switch = executor.submit(send_checked, *arguments)
    time.sleep(0.12)
    print(f"switch completed: {switch.done()}")
    network.open_links()
    switch.result()
    return result.result()


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        network, url, results = Network(cluster), cluster.urls[0], []
        create_index(url, "listings-0")
        send_checked(url, "PUT", "/listings-0/_alias/listings")
        with ThreadPoolExecutor(2) as executor:
            for number in range(1, 30):
                names = f"listings-{number - 1}", f"listings-{number}"
                create_index(url, names[1])
                cluster.wait_for_green()
                if result := get_during_switch(cluster, network, executor, *names):
                    print(result[0], result[1].get("_index") or result[1]["error"]["reason"])
                    results.append(result)
                if len(results) == SWITCH_COUNT:
                    break
        if not results:
            raise RuntimeError("the metadata leader led every shard")
        errors = [body["error"]["type"] for status, body in results if status == 404]
        if errors:
            return f"{len(errors)} of {len(results)} gets through the alias got 404 {errors[0]}"
        return None


run_reproduction(main)
