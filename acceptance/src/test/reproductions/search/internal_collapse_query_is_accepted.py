"""A client can send the internal query _collapse_group (S5). 0.2.0 refuses it.

--control sends another unknown query.
"""

from search_support import create_index

from cluster import CONTROL, Cluster, run_reproduction, send_request


def main():
    query_type = "_unknown_group" if CONTROL else "_collapse_group"
    with Cluster(1, memory="2gb", cores=2) as cluster:
        create_index(cluster.urls[0], "listings", {"seller": {"type": "keyword"}})
        status, _ = send_request(
            cluster.urls[0], "POST", "/listings/_search", {"query": {query_type: {"seller": "a"}}}
        )
    return None if status == 400 else f"the query {query_type} got status {status}"


if __name__ == "__main__":
    run_reproduction(main)
