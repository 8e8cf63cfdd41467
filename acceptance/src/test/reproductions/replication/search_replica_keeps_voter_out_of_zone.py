"""A shard has one voter in each zone before any zone has two (R10, R12, R25, B1).

Zones a, b and c have the nodes a1, b1, b2 and c1, and the index has one search replica. a1 is down
for longer than dead-node-timeout, so its voter is rebuilt in zone b. When a1 returns, it gets the
search replica, and balancing never gives it the voter. Health is green, and the shard stops when
zone b does. --control has no search replica.
"""

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green
from placement_support import holds_within, list_replicas, list_voter_names, start_cluster

from cluster import CONTROL, run_reproduction, wait_until

INDEX = "listings"


def list_voter_zones(url):
    return [name[0] for name in list_voter_names(url, INDEX)]


def main():
    options_by_name = {name: ["--zone", name[0]] for name in ("a1", "b1", "c1", "b2")}
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name, ["--dead-node-timeout", "5s"])
        url = nodes["c1"].url
        settings = {"number_of_shards": 1, "number_of_search_replicas": 0 if CONTROL else 1}
        call_checked(url, "PUT", f"/{INDEX}", {"settings": settings})
        call_checked(url, "PUT", f"/{INDEX}/_doc/L1", {"price": 1})
        wait_for_green(list(nodes.values()))
        if list_voter_zones(url) != ["a", "b", "c"]:
            raise RuntimeError(f"unexpected initial placement: {list_replicas(url, INDEX)}")

        nodes["a1"].kill()
        wait_until(
            lambda: list_voter_zones(url) == ["b", "b", "c"], 60, "rebuild of the voter of a1"
        )
        nodes["a1"].start().wait_for_port()
        wait_for_green(list(nodes.values()))
        if holds_within(lambda: list_voter_zones(url) == ["a", "b", "c"], 50):
            return None

        replicas = sorted((row["node"], row["prirep"]) for row in list_replicas(url, INDEX))
        health = get_health(nodes["c1"])["status"]
        nodes["b1"].kill()
        nodes["b2"].kill()
        status = call_api(
            url, "PUT", f"/{INDEX}/_doc/L1?timeout=8s", {"price": 2}, {"Idempotency-Key": "k"}
        )[0]
        return (
            f"50 s after the return of a1, zone a has no voter: {replicas}; health is {health};"
            f" without zone b, a write gets {status}"
        )


run_reproduction(main)
