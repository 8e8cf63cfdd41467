"""W20: `price -= 0.5` in a field of type `integer` gets 200 if the stored value is spelled `20.0`.
The source then has 19.5, and the index 19.

docs/update-scripts.md promises "a 400 in a field of an integer type". --control stores `20`.
"""

from by_query_support import count_documents, create_index

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"properties": {"price": {"type": "integer"}}})
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 20 if CONTROL else 20.0})
        update = {"script": "ctx._source.price -= 0.5"}
        status, _ = send_request(url, "POST", "/listings/_update/L1", update)
        if status == 400:
            return None
        source = send_checked(url, "GET", "/listings/_source/L1")
        match_count = count_documents(url, "listings", {"range": {"price": {"gt": 19}}})
        return f"the update got {status} and saved {source}; price > 19 has {match_count} matches"


run_reproduction(main)
