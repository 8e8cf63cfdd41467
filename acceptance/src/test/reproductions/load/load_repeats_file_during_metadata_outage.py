"""clients-206, C7: a file with ids that was loaded without a metadata majority has no record, so
another state directory loads it again. Two state directories run the load during the outage and
after it, which must write each row exactly once. --control keeps the majority.
"""

from connectors_support import count_repeats, create_index, run_load, write_file

from cluster import CONTROL, Cluster, run_reproduction, send_checked

OPTIONS = ("--retry-timeout", "5s")


def create_index_on_first_node(url):
    for number in range(9):
        name = f"listings-{number}"
        create_index(url, name, {"price": {"type": "long"}})
        if send_checked(url, "GET", f"/_cat/shards/{name}?format=json")[0]["node"] == "n0":
            return name
    raise RuntimeError("no index was placed on n0")


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        index = create_index_on_first_node(url)
        stopped_nodes = [] if CONTROL else cluster.nodes[1:]
        for node in stopped_nodes:
            cluster.kill(node)
        file = write_file(cluster, "listings.csv", "_id,price\nA,1\nB,2\n")
        for state in ("state", "other"):
            run_load(cluster, file, index, *OPTIONS, state=state)
        for node in stopped_nodes:
            cluster.restart(node)
        cluster.wait_for_green()
        for state in ("other", "state"):
            run_load(cluster, file, index, *OPTIONS, state=state)
        event_count, repeat_count = count_repeats(url, index, lambda event: event["id"])
        if repeat_count or event_count != 2:
            return f"2 rows have {event_count} events"


run_reproduction(main)
