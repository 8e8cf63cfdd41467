"""J22 (R10): a write reports two replicas in `_shards.total` although its shard has three.

--control requests all three with number_of_replicas.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

RUNS_IN_CI = True


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url, settings = cluster.urls[0], {"number_of_replicas": 2 if CONTROL else 1}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        wait_until(
            lambda: len(send_checked(url, "GET", "/_cat/shards/listings?format=json")) == 3,
            120,
            "third replica",
        )
        total = send_checked(url, "PUT", "/listings/_doc/L1?timeout=60s", {})["_shards"]["total"]
        if total != 3:
            return f"_shards.total is {total}, but the shard has 3 replicas"


run_reproduction(main)
