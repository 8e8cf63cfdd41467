"""J21 (S8): with `must` and `minimum_should_match`, the two engines round a score differently.

A point in time runs on Lucene's scorers, which treat optional clauses as required in a segment
where only the minimum number of them has a match. --control makes the third clause match.
"""

import math
import random

from search_support import create_index, index_documents, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked

WORDS = ["oak", "table", "round", "antique"]


def get_scores(response):
    return {hit["_id"]: hit["_score"] for hit in response["hits"]["hits"]}


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, generator = cluster.urls[0], random.Random(1)
        create_index(url, "listings", {"title": {"type": "text"}})
        vocabulary = [*(WORDS if CONTROL else WORDS[:3]), "used", "large"]
        sources = {
            number: {"title": " ".join(generator.choices(vocabulary, k=generator.randint(3, 20)))}
            for number in range(500)
        }
        index_documents(url, "listings", sources)
        required, *optional = [{"term": {"title": word}} for word in WORDS]
        query = {"bool": {"must": required, "should": optional, "minimum_should_match": 2}}
        body = {"query": query, "size": 500}
        pit = {
            "id": send_checked(url, "POST", "/listings/_search/point_in_time?keep_alive=5m")[
                "pit_id"
            ]
        }
        expected = get_scores(send_checked(url, "POST", "/_search", {**body, "pit": pit}))
        actual = get_scores(run_search(url, "listings", body))
        if actual.keys() != expected.keys() or not all(
            math.isclose(actual[key], expected[key], rel_tol=1e-6) for key in actual
        ):
            return f"the engines give other hits or scores: {actual}, expected {expected}"
        if differing_count := sum(actual[key] != expected[key] for key in actual):
            return f"{differing_count} of {len(actual)} scores differ in the last bit"


run_reproduction(main)
