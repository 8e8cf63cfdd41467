"""core-306, C8: past a shard's limit for returned sources, `load` still rejects a valid update if
a later row of its id has an error that the coordinator finds.

There is no fault. --control omits the rows with the unsupported script.
"""

import json

from by_query_support import count_documents
from connectors_support import create_index, run_load, write_file
from operations_support import write_documents

from cluster import CONTROL, run_reproduction, start_single_node

DOCUMENT_COUNT = 3000


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"image": {"type": "binary"}})
        source = {"image": "A" * 40_000, "price": 100}
        write_documents(url, "listings", ((f"L{n}", source) for n in range(DOCUMENT_COUNT)), 100)
        lines = []
        for number in range(DOCUMENT_COUNT):
            action = {"update": {"_id": f"L{number}"}}
            lines += [action, {"doc": {"price": 80}, "_source": True}]
            if number % 20 == 0 and not CONTROL:
                lines += [action, {"script": "return 1"}]
        text = "".join(f"{json.dumps(line)}\n" for line in lines)
        exit_code, _ = run_load(cluster, write_file(cluster, "edits.ndjson", text), "listings")
        if count := count_documents(url, "listings", {"term": {"price": 100}}):
            return f"exit code {exit_code}; {count} documents lack their valid update"
        return None


run_reproduction(main)
