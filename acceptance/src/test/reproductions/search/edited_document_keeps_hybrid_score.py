"""L16 (S7): a document that is edited between the rounds of `hybrid` is returned in its new version
with the score of the earlier one.

--control searches with `knn` and an aggregation, whose last round scores the current vector.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

KNN_QUERY = {"knn": {"embedding": {"vector": [0, 0], "k": 10}}}
SEARCH = (
    {"query": KNN_QUERY, "aggs": {"ids": {"value_count": {"field": "position"}}}}
    if CONTROL
    else {"query": {"hybrid": {"queries": [KNN_QUERY]}}}
)
POSITIONS = (0, 9)
DURATION_SECONDS = 6


def create_source(position):
    return {"position": position, "embedding": [position, 0]}


def move_document(url, position):
    call_checked(url, "PUT", "/listings/_doc/moving?refresh=true", create_source(position))


def fetch_position_and_score(url):
    response = call_checked(url, "POST", "/listings/_search?request_cache=false", SEARCH)
    (hit,) = (hit for hit in response["hits"]["hits"] if hit["_id"] == "moving")
    return hit["_source"]["position"], hit["_score"]


def search_during_edits(url):
    with ThreadPoolExecutor() as executor:
        mappings = {"properties": {"embedding": {"type": "knn_vector", "dimension": 2}}}
        call_checked(url, "PUT", "/listings", {"settings": {"knn": True}, "mappings": mappings})
        write_documents(url, "listings", [(f"L{n}", create_source(n)) for n in range(1, 5)])
        expected_results = set()
        for position in POSITIONS:
            move_document(url, position)
            expected_results.add(fetch_position_and_score(url))
        deadline = time.monotonic() + DURATION_SECONDS

        def repeat_search():
            results = []
            while time.monotonic() < deadline:
                results.append(fetch_position_and_score(url))
            return results

        searches = [executor.submit(repeat_search) for _ in range(4)]
        positions = itertools.cycle(POSITIONS)
        while time.monotonic() < deadline:
            move_document(url, next(positions))
        results = [result for search in searches for result in search.result()]
        wrong_count = sum(result not in expected_results for result in results)
        print(f"{len(results)} searches")
        if wrong_count:
            return f"{wrong_count} of {len(results)} hits have the score of another version"
    return None


def main():
    with Deployment() as deployment:
        return search_during_edits(deployment.form_cluster(1)[0].url)


if __name__ == "__main__":
    run_reproduction(main)
