"""top_hits has no hits inside a filter aggregation that its terms parent is ordered by (S4).

It takes more distinct terms on a node than shard_size. The expected ids are those of OpenSearch
3.5.
--control raises shard_size above the number of terms.
"""

from search_support import create_index, index_documents, join_failures, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
BRAND_COUNT = 40
# For each order: the cheapest sold listing of each of the first three brands.
EXPECTED_IDS_BY_ORDER_PATH = {
    "sold": [["0"], ["1"], ["2"]],
    "sold>average_price": [["39"], ["38"], ["37"]],
}


def check_searches(url):
    create_index(
        url,
        "listings",
        {"brand": {"type": "keyword"}, "sold": {"type": "boolean"}, "price": {"type": "long"}},
    )
    index_documents(
        url,
        "listings",
        {
            number: {
                "brand": f"brand-{number % BRAND_COUNT:02}",
                "sold": number < 200,
                "price": number,
            }
            for number in range(400)
        },
    )
    failures = []
    for order_path, expected_ids in EXPECTED_IDS_BY_ORDER_PATH.items():
        terms = {
            "field": "brand",
            "size": 3,
            "order": {order_path: "desc"},
            **({"shard_size": 100} if CONTROL else {}),
        }
        response = run_search(
            url,
            "listings",
            {
                "size": 0,
                "aggs": {
                    "brands": {
                        "terms": terms,
                        "aggs": {
                            "sold": {
                                "filter": {"term": {"sold": True}},
                                "aggs": {
                                    "average_price": {"avg": {"field": "price"}},
                                    "cheapest": {"top_hits": {"size": 1, "sort": ["price"]}},
                                },
                            }
                        },
                    }
                },
            },
        )
        results = [
            bucket["sold"]["cheapest"] for bucket in response["aggregations"]["brands"]["buckets"]
        ]
        if (ids := [list_ids(result) for result in results]) != expected_ids:
            totals = [result["hits"]["total"]["value"] for result in results]
            failures.append(
                f"order by {order_path}: top_hits has ids {ids} and totals {totals}, expected "
                f"{expected_ids}"
            )
    return join_failures(failures)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
