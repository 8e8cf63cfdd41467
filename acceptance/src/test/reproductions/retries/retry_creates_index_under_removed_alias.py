"""W3, H11: between the remove and the add of an alias switch, the retry of a saved write creates an
index with the alias's name.

The retry gets its original response, but the add then fails, and later writes go to an index
without consumers.
--control sends no retry.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2")
        write = url, "PUT", "/listings/_doc/L1", {"price": 10}, {"Idempotency-Key": "edit-1"}
        original = send_request(*write)
        send_checked(
            url,
            "POST",
            "/_aliases",
            {"actions": [{"remove": {"index": "listings-1", "alias": "listings"}}]},
        )
        assert CONTROL or send_request(*write) == original
        status, response = send_request(
            url,
            "POST",
            "/_aliases",
            {"actions": [{"add": {"index": "listings-2", "alias": "listings"}}]},
        )
        if status != 200:
            return (
                f"after a retry that wrote nothing, the alias's add gets {status}: "
                f"{response['error']['reason']}"
            )


run_reproduction(main)
