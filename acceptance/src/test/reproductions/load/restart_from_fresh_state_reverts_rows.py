"""core-301, C8: --restart omits its check of rows with keys if the file has changed and the state
directory is new, so an earlier row without a key overwrites a later one with a key.

There is no fault. --control uses the first state directory, in which the load is refused.
"""

import json

from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

LINES = [
    {"index": {"_id": "L1"}},
    {"price": 100},
    {"update": {"_id": "L1", "idempotency_key": "reprice-1"}},
    {"doc": {"price": 80}},
]
APPENDED_LINES = [{"index": {"_id": "L2"}}, {"price": 5}]


def write_lines(cluster, lines):
    return write_file(cluster, "edits.ndjson", "".join(f"{json.dumps(line)}\n" for line in lines))


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        run_checked_load(cluster, write_lines(cluster, LINES), "listings")
        file = write_lines(cluster, LINES + APPENDED_LINES)
        state = "state" if CONTROL else "other"
        exit_code, _ = run_load(cluster, file, "listings", "--restart", state=state)
        source = get_source(url, "listings", "L1")
        if source != {"price": 80}:
            return f"--restart exited with {exit_code}; L1 is {source}, expected the price 80"
        return None


run_reproduction(main)
