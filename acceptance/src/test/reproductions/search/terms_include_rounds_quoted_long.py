"""search-70: `include` and `exclude` of `terms` round a quoted long above 2^53, so the
aggregation reports the bucket of another value. A JavaScript client must quote such ids.

OpenSearch 3.5 gives the expected answers for `include` and `exclude`. --control sends JSON numbers.
"""

import os

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
SELLER, NEIGHBOR, OTHER = 9007199254740993, 9007199254740992, 1234567890123456789


def main():
    executable = os.environ.get("CEDARLINE_EXECUTABLE", "bin/cedarline")
    with Cluster(1, memory="1500mb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"seller": {"type": "long"}})
        sellers = [SELLER, NEIGHBOR, OTHER]
        index_documents(url, "listings", {i: {"seller": str(x)} for i, x in enumerate(sellers)})
        values = [value if CONTROL else str(value) for value in (SELLER, OTHER)]
        failures = []
        for option, expected in ("include", [SELLER, OTHER]), ("exclude", [NEIGHBOR]):
            body = {"size": 0, "aggs": {"a": {"terms": {"field": "seller", option: values}}}}
            buckets = run_search(url, "listings", body)["aggregations"]["a"]["buckets"]
            if (keys := [bucket["key"] for bucket in buckets]) != expected:
                failures.append(f"{option} {values} gives the keys {keys}, expected {expected}")
        body = {"size": 0, "aggs": {"a": {"terms": {"field": "seller", "format": "0"}}}}
        buckets = run_search(url, "listings", body)["aggregations"]["a"]["buckets"]
        texts = [bucket["key_as_string"] for bucket in buckets]
        if not CONTROL and texts != [str(seller) for seller in sorted(sellers)]:
            failures.append(f"the formatted keys are {texts}")
        return join_failures(failures)


run_reproduction(main)
