"""A boosted min_score inside a nested query matches other documents in counts, aggregations and
scrolls (S4).

--control moves the boost into the factor.
"""

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    function = {
        "field_value_factor": {"field": "offers.rating", "factor": 3 if CONTROL else 1},
        "min_score": 5.5,
    }
    query = {
        "nested": {
            "path": "offers",
            "query": {"function_score": function},
            "boost": 1 if CONTROL else 3,
        }
    }
    body = {"query": query, "size": 100}
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(
            url,
            "listings",
            {
                "price": {"type": "long"},
                "offers": {"type": "nested", "properties": {"rating": {"type": "long"}}},
            },
        )
        index_documents(
            url,
            "listings",
            {
                number: {"price": number, "offers": [{"rating": number % 5}]}
                for number in range(100)
            },
        )
        aggregated = run_search(
            url, "listings", {**body, "aggs": {"prices": {"value_count": {"field": "price"}}}}
        )
        counts = {
            "hits by relevance": len(list_ids(aggregated)),
            "total": aggregated["hits"]["total"]["value"],
            "value_count": aggregated["aggregations"]["prices"]["value"],
            "_count": send_checked(url, "POST", "/listings/_count", {"query": query})["count"],
            "hits by price": len(list_ids(run_search(url, "listings", {**body, "sort": "price"}))),
            "scroll": len(
                list_ids(
                    send_checked(
                        url, "POST", "/listings/_search?scroll=1m", {**body, "sort": "_doc"}
                    )
                )
            ),
        }
    return None if set(counts.values()) == {60} else f"expected 60 matches, got {counts}"


if __name__ == "__main__":
    run_reproduction(main)
