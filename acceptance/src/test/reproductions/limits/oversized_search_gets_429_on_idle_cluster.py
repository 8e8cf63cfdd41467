"""A search that can never fit gets 429 from an idle cluster, instead of 413 (L1).

The node that runs the search counts the search's own parsed request as memory that others hold. A
client therefore retries without an end. With --control, the node with the shard coordinates.
"""

import random
import time

from limits_support import log_request
from memory_support import create_small_cluster, generate_words

from cluster import CONTROL, run_reproduction, send_checked

ATTEMPT_COUNT = 5


def main() -> str | None:
    words, generator = generate_words(5000), random.Random(2)
    documents = [{"text": " ".join(generator.choices(words, k=300))} for _ in range(1000)]
    with create_small_cluster(2) as cluster:
        definition = {
            "settings": {"number_of_shards": 1, "number_of_replicas": 0},
            "mappings": {"properties": {"query": {"type": "percolator"}, "text": {"type": "text"}}},
        }
        send_checked(cluster.urls[0], "PUT", "/saved", definition)
        saved = {"query": {"wildcard": {"text": "*lamp*"}}}
        send_checked(cluster.urls[0], "PUT", "/saved/_doc/1?refresh=true", saved)
        holder = cluster.find_leader()
        url = next(node for node in cluster.nodes if (node is holder) == CONTROL)["url"]
        search = {"query": {"percolate": {"field": "query", "documents": documents}}}
        statuses = []
        for _ in range(ATTEMPT_COUNT):
            time.sleep(1)
            statuses.append(log_request(url, "POST", "/saved/_search", search)[0])
        if set(statuses) == {429}:
            return f"all {ATTEMPT_COUNT} attempts on an idle cluster got 429; expected 200 or 413"
        return None


run_reproduction(main)
