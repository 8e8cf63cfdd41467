"""K17: `knn` by inner product misses most of the nearest matches of a filter that excludes the
category of the query.

The vectors form one cluster for each category, and the filter passes half of the categories.
With --control, the queries are from categories that pass the filter.
"""

import heapq
import math
import random

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

DIMENSION, DOCUMENT_COUNT, CATEGORY_COUNT, QUERY_COUNT, K = 64, 60_000, 20, 40, 10
MIN_RECALL = 0.8
PROPERTIES = {
    "embedding": {"type": "knn_vector", "dimension": DIMENSION, "space_type": "innerproduct"},
    "in_stock": {"type": "boolean"},
}


def create_vector(center, deviation=0.3):
    return [round(random.gauss(value, deviation), 3) for value in center]


def measure_recall(url, target, matches):
    expected = heapq.nlargest(K, matches, key=lambda key: math.sumprod(target, matches[key]))
    knn = {"vector": target, "k": K, "filter": {"term": {"in_stock": True}}}
    response = run_search(url, "listings", {"query": {"knn": {"embedding": knn}}})
    return len(set(expected) & set(list_ids(response))) / K


def main():
    random.seed(1)
    centers = [create_vector([0] * DIMENSION, 1) for _ in range(CATEGORY_COUNT)]
    documents = {
        str(number): {"embedding": create_vector(centers[category]), "in_stock": category % 2 == 0}
        for number, category in enumerate(random.choices(range(CATEGORY_COUNT), k=DOCUMENT_COUNT))
    }
    matches = {key: each["embedding"] for key, each in documents.items() if each["in_stock"]}
    query_centers = random.choices(centers[0 if CONTROL else 1 :: 2], k=QUERY_COUNT)
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", PROPERTIES, {"knn": True})
        index_documents(url, "listings", documents)
        send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=1")
        recalls = [measure_recall(url, create_vector(each), matches) for each in query_centers]
    recall = sum(recalls) / QUERY_COUNT
    return f"the mean recall is {recall:.2f}" if recall < MIN_RECALL else None


run_reproduction(main)
