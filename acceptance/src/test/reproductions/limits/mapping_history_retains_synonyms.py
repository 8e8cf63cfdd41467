"""L2: each `PUT _mapping` that adds a field to an index with `"dynamic": false` leaves a copy of
the index's settings in every replica, until the node runs out of memory.

The index has 16 shards, 0.9 MB of search synonyms, and mappings of under 2 KB. --control uses
`"dynamic": "strict"`, under which the same changes leave no history. EXECUTABLE selects another
release.
"""

import os
import time
from pathlib import Path

from history_support import encode_ndjson, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked

CHANGE_COUNT = 30
RULES = [f"productword{each}, alternative{each}, otherspelling{each}" for each in range(15_000)]
DEFINITION = {
    "settings": {
        "number_of_shards": 16,
        "analysis": {
            "filter": {"catalog": {"type": "synonym_graph", "synonyms": RULES}},
            "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "catalog"]}},
        },
    },
    "mappings": {
        "dynamic": "strict" if CONTROL else False,
        "properties": {
            "title": {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
        },
    },
}
BULK = encode_ndjson(
    line for each in range(200) for line in ({"index": {"_id": f"L{each}"}}, {"title": "lamp"})
)


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(1, memory="1gb", cores=2, executable=executable) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(url, "PUT", "/listings", DEFINITION)
        for number in range(1, CHANGE_COUNT + 1):
            try_request(url, "POST", "/listings/_bulk", BULK, timeout=60)
            mappings = {"properties": {f"attribute{number}": {"type": "keyword"}}}
            status, _ = try_request(url, "PUT", "/listings/_mapping", mappings, timeout=60)
            print(f"change {number} got status {status}")
            time.sleep(1 if status == 200 else 5)
            if not is_running(node):
                if "OutOfMemoryError" not in Path(node["log_file"]).read_text():
                    raise RuntimeError("the node has exited without an OutOfMemoryError")
                return f"the node exited with an OutOfMemoryError at change {number}"
        return None


run_reproduction(main)
