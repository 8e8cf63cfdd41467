"""J35 (L1, L2): synonym settings of 32 KB in each index stop the node.

Each index has three filters with a long list of equivalent words, which compiles to the square
of its length. A refusal passes. With --control, each rule maps its words to one with "=>".
"""

from limits_support import log_request
from memory_support import (
    count_heap_errors,
    create_small_cluster,
    describe_restart,
    generate_words,
    has_stopped_node,
)

from cluster import CONTROL, run_reproduction

INDEX_COUNT, FILTER_COUNT, WORD_COUNT = 48, 3, 1400


def create_definition(seed: int) -> dict:
    suffix = " => brand" if CONTROL else ""
    analysis = {"filter": {}, "analyzer": {}}
    for number in range(FILTER_COUNT):
        name, words = f"brands{number}", generate_words(WORD_COUNT, seed * FILTER_COUNT + number)
        analysis["filter"][name] = {"type": "synonym_graph", "synonyms": [",".join(words) + suffix]}
        analysis["analyzer"][name] = {"tokenizer": "standard", "filter": [name]}
    return {"settings": {"number_of_shards": 1, "analysis": analysis}}


def main() -> str | None:
    with create_small_cluster() as cluster:
        for number in range(INDEX_COUNT):
            path = f"/listings-{number}"
            if log_request(cluster.urls[0], "PUT", path, create_definition(number), 60)[0] != 200:
                break
        if count_heap_errors(cluster) or has_stopped_node(cluster):
            return (
                f"the node exited at index {number + 1} ({count_heap_errors(cluster)} "
                f"OutOfMemoryError); {describe_restart(cluster, 15)}"
            )
        return None


run_reproduction(main)
