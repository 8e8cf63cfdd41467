"""core-13: terms ordered by key with min_doc_count reports counts that are too low, with an error
bound of 0.

The index has two shards on two nodes. --control omits min_doc_count.
"""

import collections

from core_support import load_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(2, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 2, "number_of_replicas": 0},
                "mappings": {"properties": {"brand": {"type": "keyword"}}},
            },
        )
        # One brand in four has 40 listings, and each other brand has one.
        brands = [
            f"brand-{number:03}"
            for number in range(400)
            for _ in range(40 if number % 4 == 3 else 1)
        ]
        load_documents(
            url, "listings", [(f"L{i}", {"brand": brand}) for i, brand in enumerate(brands)]
        )
        send_checked(url, "POST", "/listings/_refresh")
        expected_counts = collections.Counter(brands)
        violations = []
        for size in range(10, 101, 10):
            terms = {
                "field": "brand",
                "size": size,
                "order": {"_key": "asc"},
                "show_term_doc_count_error": True,
                **({} if CONTROL else {"min_doc_count": 2}),
            }
            result = send_checked(
                url, "POST", "/listings/_search", {"size": 0, "aggs": {"brands": {"terms": terms}}}
            )["aggregations"]["brands"]
            error_bound = result["doc_count_error_upper_bound"]
            violations += [
                f"size {size}: {bucket['key']} has doc_count {bucket['doc_count']} of "
                f"{expected_counts[bucket['key']]}, error bound {error_bound}"
                for bucket in result["buckets"]
                if bucket["doc_count"] + error_bound < expected_counts[bucket["key"]]
            ]
        return f"{len(violations)} wrong counts; {violations[0]}" if violations else None


if __name__ == "__main__":
    run_reproduction(main)
