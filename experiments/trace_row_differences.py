"""Traces why repeated searches of an index with three copies differ in their `terms` counts.

Usage: trace_row_differences.py URL, for a cluster of five nodes or an OpenSearch. See
journal/bugs/K10-unexplained-differences.md.
"""

import json
import sys
from collections import Counter
from random import Random

from trace_differences import send_bulks, send_request

GROUP_COUNT = 30
PREFERENCE_COUNT = 8


def main(url: str) -> None:
    random = Random(1)
    sources = [
        {"group": number % GROUP_COUNT, "brand": f"b{int(random.expovariate(1 / 150))}"}
        for number in range(30_000)
    ]
    properties = {"group": {"type": "long"}, "brand": {"type": "keyword"}}
    settings = {"number_of_shards": 8, "number_of_replicas": 2}
    body = {"settings": settings, "mappings": {"properties": properties}}
    send_request(url, "PUT", "/brands", body)
    send_bulks(url, "brands", [[{"index": {}}, source] for source in sources])
    for options in ({}, {"shard_size": 50_000}):
        totals: Counter[str] = Counter()
        for group in range(GROUP_COUNT):
            expected = Counter(each["brand"] for each in sources if each["group"] == group)
            facet = {"terms": {"field": "brand", **options}}
            body = {"query": {"term": {"group": group}}, "aggs": {"brands": facet}}
            responses = [
                send_request(
                    url, "POST", f"/brands/_search?request_cache=false&preference=p{n}", body
                )
                for n in range(PREFERENCE_COUNT)
            ]
            facets = [response["aggregations"]["brands"] for response in responses]
            totals["differing hits"] += len({json.dumps(each["hits"]) for each in responses}) > 1
            totals["differing facets"] += len({json.dumps(each) for each in facets}) > 1
            for each in facets:
                for bucket in each["buckets"]:
                    error = expected[bucket["key"]] - bucket["doc_count"]
                    totals["buckets"] += 1
                    totals["inexact"] += error != 0
                    totals["beyond bound"] += not 0 <= error <= each["doc_count_error_upper_bound"]
        print(options, dict(totals))


if __name__ == "__main__":
    main(sys.argv[1])
