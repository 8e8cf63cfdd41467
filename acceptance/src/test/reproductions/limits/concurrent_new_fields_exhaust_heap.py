"""core-271 (L1, L2): each of 400 concurrent small writes with a new field holds a compiled schema,
and the node exits with OutOfMemoryError.

The index has 20,000 search synonyms. --control sends a mapped field. CEDARLINE selects the
executable.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from limits_support import list_stopped_nodes, print_log_matches, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

WRITE_COUNT, OBSERVATION_SECONDS = 400, 60


def create_definition() -> dict:
    rules = [f"couch{number}, sofa{number}, settee{number}" for number in range(20_000)]
    analysis = {
        "filter": {"words": {"type": "synonym_graph", "synonyms": rules}},
        "analyzer": {"query": {"tokenizer": "standard", "filter": ["words"]}},
    }
    title = {"type": "text", "analyzer": "standard", "search_analyzer": "query"}
    return {
        "settings": {"number_of_shards": 1, "analysis": analysis},
        "mappings": {"properties": {"title": title}},
    }


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1500mb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", create_definition())

        def write_document(number: int) -> int | None:
            source = {"title" if CONTROL else f"new_{number}": 1}
            return try_request(url, "PUT", f"/listings/_doc/{number}", source, timeout=60)[0]

        start = time.monotonic()
        with ThreadPoolExecutor(WRITE_COUNT) as pool:
            statuses = Counter(pool.map(write_document, range(WRITE_COUNT)))
        print(f"{dict(statuses)} after {time.monotonic() - start:.1f} s")
        while time.monotonic() - start < OBSERVATION_SECONDS:
            if stopped := list_stopped_nodes(cluster):
                print_log_matches(cluster, max_count=1, context_line_count=0)
                return f"{stopped} exited {time.monotonic() - start:.0f} s after the writes began"
            time.sleep(1)
    return None


run_reproduction(main)
