"""S9: a field sort has one order on all replicas.

In an index without an epoch of term statistics, a match with min_score is sorted by price and id.
Nothing is written, and each page goes to the next node. Each match must be on exactly one page.
With --control, the search has no min_score.
"""

import random

from paging_support import NODE_COUNT, check_pages, load_index

from cluster import CONTROL, Cluster, run_reproduction

PROPERTIES = {"title": {"type": "text"}, "price": {"type": "long"}}
WORDS = "oak table chair lamp old new red blue".split()


def create_sources():
    generator = random.Random(1)
    return {
        str(number): {
            "title": " ".join(generator.choices(WORDS, k=generator.randint(2, 6))),
            "price": number % 37,
        }
        for number in range(1000)
    }


def main():
    search = {"query": {"match": {"title": "oak table"}}, "sort": ["price", "_id"]}
    if not CONTROL:
        search["min_score"] = 0.8
    with Cluster(NODE_COUNT, memory="3gb", cores=4) as cluster:
        load_index(cluster, PROPERTIES, create_sources())
        return check_pages(cluster, search)


if __name__ == "__main__":
    run_reproduction(main)
