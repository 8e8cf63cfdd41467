"""With function_score's boost and min_score, the total and the aggregations ignore the boost (S4).

They then describe other documents than the hits. The expected counts are those of OpenSearch 3.5.
--control moves the boost into the function's factor, which gives the same scores.
"""

from search_support import create_index, index_documents, join_failures, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
# The boost, min_score, and the expected number of matches among the popularities 1 to 100.
CASES = [(3, 150, 51), (3, 60, 81), (0.5, 40, 21)]


def check_searches(url):
    create_index(url, "listings", {"popularity": {"type": "long"}, "category": {"type": "keyword"}})
    index_documents(
        url,
        "listings",
        {number: {"popularity": number, "category": "sofas"} for number in range(1, 101)},
    )
    failures = []
    for boost, min_score, expected_count in CASES:
        response = run_search(
            url,
            "listings",
            {
                "size": 100,
                "query": {
                    "function_score": {
                        "query": {"term": {"category": "sofas"}},
                        "boost": 1 if CONTROL else boost,
                        "min_score": min_score,
                        "field_value_factor": {
                            "field": "popularity",
                            "factor": boost if CONTROL else 1,
                        },
                    }
                },
                "aggs": {"categories": {"terms": {"field": "category"}}},
            },
        )
        counts = {
            "hits": len(list_ids(response)),
            "total": response["hits"]["total"]["value"],
            "doc_count": sum(
                bucket["doc_count"] for bucket in response["aggregations"]["categories"]["buckets"]
            ),
        }
        if set(counts.values()) != {expected_count}:
            failures.append(
                f"boost {boost}, min_score {min_score}: {counts}, expected {expected_count} for "
                "each"
            )
    return join_failures(failures)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
