"""S1: a get with `stored_fields` returns an acknowledged document without its stored field, if a
dynamic template has mapped that field while the coordinator was cut off. The gets are sent just
after the coordinator's link to the shard's leader has returned.

--control cuts no link. EXECUTABLE selects another release.
"""

import os
import time

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)

TEMPLATE = {"match_mapping_type": "string", "mapping": {"type": "keyword", "store": True}}


def create_index(cluster, metadata_leader):
    """Returns the name and the leader of a new index that the metadata leader does not lead."""
    names = [node["name"] for node in cluster.nodes]
    for number in range(10):
        name = f"listings-{number}"
        body = {"mappings": {"dynamic_templates": [{"strings": TEMPLATE}]}}
        send_checked(cluster.urls[0], "PUT", f"/{name}", body)
        cluster.wait_for_green()
        rows = send_checked(cluster.urls[0], "GET", f"/_cat/shards/{name}?format=json")
        leader = names.index(next(row["node"] for row in rows if row["prirep"] == "p"))
        if leader != metadata_leader:
            return name, leader
    raise RuntimeError("the metadata leader leads every shard")


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        network = Network(cluster)
        metadata_leader = find_metadata_leader_index(cluster)
        name, shard_leader = create_index(cluster, metadata_leader)
        (coordinator,) = {0, 1, 2} - {metadata_leader, shard_leader}
        url, path = cluster.urls[coordinator], f"/{name}/_doc/L1"
        send_request(url, "GET", path)
        if not CONTROL:
            network.isolate_nodes([coordinator], Network.RESETTING)
        send_checked(cluster.urls[shard_leader], "PUT", path, {"color": "red"})
        network.set_links([(coordinator, shard_leader)], Network.OPEN)
        responses, deadline = [], time.monotonic() + 6
        while time.monotonic() < deadline:
            status, response = send_request(url, "GET", f"{path}?stored_fields=color")
            if status == 200:
                responses.append(response)
        network.open_links()
        if not responses:
            raise RuntimeError("no get has succeeded")
        wrong = [each for each in responses if each.get("fields") != {"color": ["red"]}]
        if wrong:
            print(wrong[0])
            return f"{len(wrong)} of {len(responses)} gets answered 200 without the stored field"
        return None


run_reproduction(main)
