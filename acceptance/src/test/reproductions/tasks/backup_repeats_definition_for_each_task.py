"""L2, P2: after 1,500 keyed by-query requests, `backup` of an index with one document and 960
fields stops the node with an OutOfMemoryError, because each task is exported with a copy of the
index's definition.

--control sends the requests without keys. EXECUTABLE selects another release.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from by_query_support import create_index
from operations_support import call_checked, run_command

from cluster import CONTROL, Cluster, is_running, run_reproduction

TASK_COUNT = 1500
FIELD = {
    "type": "text",
    "analyzer": "english",
    "meta": {f"label_{language}": "x" * 50 for language in ("en", "de", "fr", "es", "it")},
    "fields": {"keyword": {"type": "keyword", "ignore_above": 256}},
}
FIELDS = {f"category_specific_attribute_{number}": FIELD for number in range(480)}
SYNONYMS = [f"brand{number}, maker{number}" for number in range(1200)]
ANALYSIS = {"filter": {"brands": {"type": "synonym_graph", "synonyms": SYNONYMS}}}


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(1, memory="1500mb", cores=4, executable=executable) as cluster:
        url = cluster.urls[0]
        mappings = {"properties": {**FIELDS, "seller": {"type": "long"}}}
        create_index(url, "listings", mappings, {"number_of_shards": 1, "analysis": ANALYSIS})
        call_checked(url, "PUT", "/listings/_doc/L1", {"seller": -1})

        def delete_seller(seller):
            headers = {} if CONTROL else {"Idempotency-Key": f"ban-{seller}"}
            body = {"query": {"term": {"seller": seller}}}
            call_checked(url, "POST", "/listings/_delete_by_query", body, headers)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(delete_seller, range(TASK_COUNT)))
        directory = cluster.directory / "backup"
        exit_code, output = run_command(
            "backup", directory, "--url", url, executable=executable, timeout=30
        )
        if exit_code == 0:
            print(f"manifest.json has {(directory / 'manifest.json').stat().st_size} bytes")
            return None
        node = cluster.nodes[0]
        with open(node["log_file"], errors="replace") as log:
            errors = [line.strip() for line in log if "OutOfMemory" in line]
        return (
            f"backup exited with {exit_code}: {output[-300:]}; the node "
            f"{'runs' if is_running(node) else 'has stopped'}; its log has {errors[:1]}"
        )


run_reproduction(main)
