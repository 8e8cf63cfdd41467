"""clients-244, C8: with --restart, a row with its own key is not written again, so an earlier row
of its id overwrites it.

There is no fault. --control omits the keys.
"""

import json

from clients_support import read_feed
from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def create_action(action, document_id, key):
    return {action: {"_id": document_id, **({} if CONTROL else {"idempotency_key": key})}}


def main():
    lines = [
        *({"index": {"_id": "L1"}}, {"price": 100}),
        *({"index": {"_id": "L2"}}, {"price": 100}),
        *(create_action("update", "L1", "edit-1"), {"doc": {"price": 80}}),
        create_action("delete", "L2", "edit-2"),
    ]
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        text = "".join(f"{json.dumps(line)}\n" for line in lines)
        file = write_file(cluster, "listings.ndjson", text)
        run_checked_load(cluster, file, "listings")
        exit_code, output = run_load(cluster, file, "listings", "--restart")
        sources = [get_source(url, "listings", document_id) for document_id in ("L1", "L2")]
        summary = (
            f"--restart exited with {exit_code} and printed [{output.splitlines()[-1]}], but made "
            f"{len(read_feed(url, 'listings')) - 4} events; L1 and L2 are {sources}"
        )
        print(summary)
        return summary if sources != [{"price": 80}, None] else None


run_reproduction(main)
