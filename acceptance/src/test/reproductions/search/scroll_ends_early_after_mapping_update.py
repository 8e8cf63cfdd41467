"""An open scroll ends early, without an error, after PUT _mapping changes search_analyzer (S11,
S12).

--control adds an unrelated field to the mapping instead.
"""

from search_support import create_index, index_documents, list_ids

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True
DOCUMENT_COUNT = 100
MAX_PAGE_COUNT = 50


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        title = {"type": "text", "analyzer": "standard"}
        create_index(url, "listings", {"title": title})
        index_documents(
            url,
            "listings",
            {number: {"title": "running shoes"} for number in range(DOCUMENT_COUNT)},
        )
        page = send_checked(
            url, "POST", "/listings/_search?scroll=1m", {"query": {"match": {"title": "running"}}}
        )
        update = (
            {"color": {"type": "keyword"}}
            if CONTROL
            else {"title": {**title, "search_analyzer": "english"}}
        )
        send_checked(url, "PUT", "/listings/_mapping", {"properties": update})
        ids = set()
        for _ in range(MAX_PAGE_COUNT):
            if not list_ids(page):
                break
            ids.update(list_ids(page))
            status, page = send_request(
                url, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"], "scroll": "1m"}
            )
            if 400 <= status < 500:  # A refusal is a valid fix.
                return None
    if len(ids) == DOCUMENT_COUNT:
        return None
    return (
        f"the scroll ended with status 200 after {len(ids)} documents; its total is "
        f"{page['hits']['total']['value']}"
    )


if __name__ == "__main__":
    run_reproduction(main)
