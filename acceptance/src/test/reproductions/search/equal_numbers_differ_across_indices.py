"""core-17: collapse and cardinality count one number twice if it is a long in one index and a float
in another.

Dynamic mapping chooses the types. --control gives both indices the type long.
"""

from core_support import load_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
SIZES = [40, 41, 42]


def main():
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        for index, number_type in (("shoes-1", int), ("shoes-2", int if CONTROL else float)):
            load_documents(
                url, index, [(f"{index}-{size}", {"size": number_type(size)}) for size in SIZES]
            )
        send_checked(url, "POST", "/shoes-*/_refresh")
        response = send_checked(
            url,
            "POST",
            "/shoes-*/_search",
            {
                "collapse": {"field": "size"},
                "aggs": {
                    "distinct": {"cardinality": {"field": "size"}},
                    "sizes": {"terms": {"field": "size"}},
                },
            },
        )
        counts = {
            "collapse": len(response["hits"]["hits"]),
            "cardinality": response["aggregations"]["distinct"]["value"],
            "terms": len(response["aggregations"]["sizes"]["buckets"]),
        }
        return (
            f"expected {len(SIZES)} distinct values, found {counts}"
            if set(counts.values()) != {len(SIZES)}
            else None
        )


if __name__ == "__main__":
    run_reproduction(main)
