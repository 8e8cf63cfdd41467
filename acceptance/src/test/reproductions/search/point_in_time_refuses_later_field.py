"""A point in time refuses a sort by a field that was mapped after its opening (H12). 0.2.0 passes.

--control maps the field before the opening.
"""

from search_support import create_index, index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

PROPERTIES = {"price": {"type": "long"}}


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", PROPERTIES if CONTROL else {})
        index_documents(url, "listings", {1: {"title": "oak"}})
        pit_id = send_checked(url, "POST", "/listings/_search/point_in_time?keep_alive=5m")[
            "pit_id"
        ]
        send_checked(url, "PUT", "/listings/_mapping", {"properties": PROPERTIES})
        status, response = send_request(
            url, "POST", "/_search", {"pit": {"id": pit_id}, "sort": "price"}
        )
    return None if status == 200 else f"status {status}: {response['error']['reason']}"


if __name__ == "__main__":
    run_reproduction(main)
