"""core-300, C7: the late record of clients-260 still repeats a load, if the refused command was
repeated once before the advised run with --allow-unrecorded.

The links fail when the metadata leader replicates the record. --control omits the repetition.
"""

from connectors_support import count_repeats, create_index, get_source, run_load, write_file

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
)

OPTIONS = ("--retry-timeout", "5s")


def create_index_on_node(node):
    for number in range(9):
        name = f"listings-{number}"
        create_index(node["url"], name, {"price": {"type": "long"}})
        shards = send_checked(node["url"], "GET", f"/_cat/shards/{name}?format=json")
        if shards[0]["node"] == node["name"]:
            return name
    raise RuntimeError(f"no index was placed on {node['name']}")


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        leader_index = find_metadata_leader_index(cluster)
        url = cluster.urls[leader_index]
        index = create_index_on_node(cluster.nodes[leader_index])
        file = write_file(cluster, "listings.csv", "_id,price\nA,1\nB,2\n")
        links = [(0, 1), (0, 2), (1, 2)]
        network.set_links(links, Network.BUFFERING, file.name.encode())
        _, output = run_load(cluster, file, index, *OPTIONS, url=url)
        if not network.has_triggered():
            raise RuntimeError("the links were not cut")
        if not CONTROL:
            _, output = run_load(cluster, file, index, *OPTIONS, url=url)
        if "pass --allow-unrecorded" in output:
            run_load(cluster, file, index, *OPTIONS, "--allow-unrecorded", url=url)
        network.open_links()
        cluster.wait_for_green()
        print(send_checked(url, "GET", f"/{index}/_loads"))
        send_checked(url, "PUT", f"/{index}/_doc/A", {"price": 50})
        exit_codes = [
            run_load(cluster, file, index, *OPTIONS, state=state, url=url)[0]
            for state in ("state", "other")
        ]
        event_count, _ = count_repeats(url, index, lambda event: event["id"])
        summary = (
            f"2 rows and 1 edit have {event_count} events; A is {get_source(url, index, 'A')}; "
            f"the runs after the outage exited with {exit_codes}"
        )
        print(summary)
        return summary if event_count != 3 else None


run_reproduction(main)
