"""core-321 (C8), a remainder of core-301: --restart from a new state directory omits its check of
rows with keys if the index is empty. A row without a key then creates a document again that a later
row with a key has deleted.

There is no fault. --control keeps an unrelated document in the index, and the load is refused.
"""

import json

from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

LINES = [
    {"index": {"_id": "L1"}},
    {"price": 100},
    {"delete": {"_id": "L1", "idempotency_key": "sold-1"}},
]
APPENDED_LINES = [{"index": {"_id": "L2"}}, {"price": 5}]


def write_lines(cluster, lines):
    return write_file(cluster, "edits.ndjson", "".join(f"{json.dumps(line)}\n" for line in lines))


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        if CONTROL:
            send_checked(url, "PUT", "/listings/_doc/L0", {"price": 1})
        run_checked_load(cluster, write_lines(cluster, LINES), "listings")
        file = write_lines(cluster, LINES + APPENDED_LINES)
        exit_code, _ = run_load(cluster, file, "listings", "--restart", state="other")
        if source := get_source(url, "listings", "L1"):
            return f"--restart exited with {exit_code}; L1 is {source}, expected no document"
        return None


run_reproduction(main)
