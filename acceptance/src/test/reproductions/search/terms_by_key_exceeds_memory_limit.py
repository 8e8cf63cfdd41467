"""terms in key order with min_doc_count and top_hits gets a 400 for a response of five buckets
(S4). 0.2.0 passes.

--control sets min_doc_count to 1 and size to 5, which selects the same buckets.
"""

from search_support import create_index, index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_request


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"sku": {"type": "keyword"}, "description": {"type": "text"}})
        index_documents(
            url,
            "listings",
            {
                number: {
                    "sku": f"{number // 2 if number < 10 else number:06d}",
                    "description": "oak table " * 150,
                }
                for number in range(20_000)
            },
        )
        terms = {
            "field": "sku",
            "order": {"_key": "asc"},
            **({"size": 5} if CONTROL else {"min_doc_count": 2}),
        }
        status, response = send_request(
            url,
            "POST",
            "/listings/_search",
            {
                "size": 0,
                "aggs": {
                    "duplicates": {"terms": terms, "aggs": {"sample": {"top_hits": {"size": 1}}}}
                },
            },
        )
    if status != 200:
        return f"status {status}: {response['error']['reason']}"
    counts = [bucket["doc_count"] for bucket in response["aggregations"]["duplicates"]["buckets"]]
    return None if counts == [2] * 5 else f"the counts are {counts}"


if __name__ == "__main__":
    run_reproduction(main)
