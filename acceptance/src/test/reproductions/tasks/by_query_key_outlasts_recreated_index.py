"""reports-10 (W23): after an index is deleted, created again and reloaded, a by-query request with
the key of an earlier task gets 200 with that task's counts, and changes nothing. By docs/api.md,
such a key writes again or gets a 422, and by docs/by-query.md it gets a 422 for other indices.

--control sends the second request with a new key.
"""

from by_query_support import search_ids
from search_support import create_index, index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]

        def load_listings() -> None:
            create_index(url, "listings", {"seller_id": {"type": "long"}})
            index_documents(url, "listings", {f"L{n}": {"seller_id": 42} for n in range(3)})

        def hide_seller(key: str) -> tuple:
            body = {"query": {"term": {"seller_id": 42}}, "doc": {"hidden": True}}
            path = "/listings/_update_by_query?conflicts=proceed"
            return send_request(url, "POST", path, body, {"Idempotency-Key": key})

        load_listings()
        assert hide_seller("hide-seller-42")[1]["updated"] == 3
        send_checked(url, "DELETE", "/listings")
        load_listings()
        status, response = hide_seller("hide-seller-42-again" if CONTROL else "hide-seller-42")
        if status == 422 and not CONTROL:
            return None
        assert status == 200, response
        hidden_count = len(search_ids(url, "listings", {"term": {"hidden": True}}))
        if hidden_count != response["updated"]:
            return f"200 with updated {response['updated']}, but {hidden_count} listings are hidden"
        return None


run_reproduction(main)
