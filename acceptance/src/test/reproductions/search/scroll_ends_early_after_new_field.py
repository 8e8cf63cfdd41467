"""An open scroll ends early, without an error, after a write maps a new field (S11, S12).

--control writes a document without a new field.
"""

from search_support import create_index, index_documents, list_ids

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
DOCUMENT_COUNT = 20
QUERY = {"simple_query_string": {"query": "the shoe", "default_operator": "and"}}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"title": {"type": "text", "analyzer": "english"}})
        index_documents(url, "listings", {i: {"title": "the shoe"} for i in range(DOCUMENT_COUNT)})
        page = send_checked(url, "POST", "/listings/_search?scroll=1m", {"size": 5, "query": QUERY})
        source = {"title" if CONTROL else "color": "blue"}
        send_checked(url, "PUT", "/listings/_doc/later?refresh=true", source)
        hit_count = 0
        while ids := list_ids(page):
            hit_count += len(ids)
            body = {"scroll": "1m", "scroll_id": page["_scroll_id"]}
            page = send_checked(url, "POST", "/_search/scroll", body)
    if hit_count != DOCUMENT_COUNT:
        return f"the scroll ended without an error after {hit_count} of {DOCUMENT_COUNT} hits"
    return None


if __name__ == "__main__":
    run_reproduction(main)
