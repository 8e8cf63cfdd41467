"""J19 (S9): a later page beyond the window of a `rescore` that lowers scores could repeat hits, so
it must be refused.

--control uses a window that covers both pages.
"""

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_request

RUNS_IN_CI = True


def create_query(field):
    return {"function_score": {"field_value_factor": {"field": field}}}


def main(page_bounds=((0, 5), (5, 5))):
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"rank": {"type": "long"}, "sales": {"type": "long"}})
        sources = {number: {"rank": 10 - number, "sales": 100 * number} for number in range(10)}
        index_documents(url, "listings", sources)
        rescore = {
            "window_size": 10 if CONTROL else 5,
            "query": {
                "rescore_query": create_query("sales"),
                "rescore_query_weight": 0.0001,
                "score_mode": "multiply",
            },
        }
        body = {"query": create_query("rank"), "rescore": rescore}
        if not CONTROL:
            start, size = page_bounds[1]
            later_page = {**body, "from": start, "size": size}
            status, response = send_request(url, "POST", "/listings/_search", later_page)
            if status != 400 or "[window_size]" not in response["error"]["reason"]:
                return f"the page beyond the window has status {status}: {response}"
            rescore["window_size"] = 10
        pages = [
            list_ids(run_search(url, "listings", {**body, "from": start, "size": size}))
            for start, size in page_bounds
        ]
        if (distinct_count := len({*pages[0], *pages[1]})) != 10:
            return f"the pages have {distinct_count} distinct documents, expected 10: {pages}"


if __name__ == "__main__":
    run_reproduction(main)
