"""clients-263, C8: --restart replays a row with its own key, but applies the later rows of its id
again, so they start from the final state of the first load.

There is no fault. --control omits the key.
"""

import json

from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True

LINES = [
    {"index": {"_id": "L1", **({} if CONTROL else {"idempotency_key": "create-1"})}},
    {"stock": 10},
    {"update": {"_id": "L1"}},
    {"script": {"source": "ctx._source.stock -= 3"}},
]


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"stock": {"type": "long"}})
        text = "".join(f"{json.dumps(line)}\n" for line in LINES)
        file = write_file(cluster, "edits.ndjson", text)
        run_checked_load(cluster, file, "listings")
        exit_code, output = run_load(cluster, file, "listings", "--restart")
        source = get_source(url, "listings", "L1")
        summary = (
            f"--restart exited with {exit_code} and printed [{output.splitlines()[-1]}]; "
            f"L1 is {source}, expected the stock 7"
        )
        print(summary)
        return summary if source != {"stock": 7} else None


run_reproduction(main)
