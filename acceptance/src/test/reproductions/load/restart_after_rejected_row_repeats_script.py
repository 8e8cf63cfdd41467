"""core-305, C8: a row that the server rejects ends the check of --restart for its id, so a script
after a row with a key is applied to the final state of the first load.

There is no fault. --control omits the rejected row, and --restart is then refused.
"""

import json

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

LINES = [
    {"index": {"_id": "L1", "idempotency_key": "create-1"}},
    {"stock": 10},
    *([] if CONTROL else [{"index": {"_id": "L1"}}, {"stock": "many"}]),
    {"update": {"_id": "L1"}},
    {"script": {"source": "ctx._source.stock -= 3"}},
]


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"stock": {"type": "long"}})
        text = "".join(f"{json.dumps(line)}\n" for line in LINES)
        file = write_file(cluster, "edits.ndjson", text)
        run_load(cluster, file, "listings")
        if get_source(url, "listings", "L1") != {"stock": 7}:
            raise RuntimeError("the first load did not leave the stock 7")
        exit_code, _ = run_load(cluster, file, "listings", "--restart")
        source = get_source(url, "listings", "L1")
        if source != {"stock": 7}:
            return f"--restart exited with {exit_code}; L1 is {source}, expected the stock 7"
        return None


run_reproduction(main)
