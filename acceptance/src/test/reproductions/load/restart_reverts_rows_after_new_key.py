"""clients-262, C8: --restart puts a corrected row with a new key on top of a later row of its id,
whose key the server still knows.

There is no fault. The first load rejects a row, and advises a new key. The user corrects the file,
and passes --restart as the next refusal advises. --control gives every row a new key.
"""

import json

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def write_edits(cluster, address, first_key, later_key):
    lines = [
        {"index": {"_id": "L1", "idempotency_key": first_key}},
        {"price": 100, "address": address},
        {"index": {"_id": "L1", "idempotency_key": later_key}},
        {"price": 80, "address": "10.0.0.1"},
    ]
    return write_file(cluster, "edits.ndjson", "".join(f"{json.dumps(line)}\n" for line in lines))


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}, "address": {"type": "ip"}})
        file = write_edits(cluster, "10.0.0", "edit-1", "edit-2")
        if "a new key" not in run_load(cluster, file, "listings")[1]:
            raise RuntimeError("the load did not advise a new key")
        write_edits(cluster, "10.0.0.1", "edit-1b", "edit-2b" if CONTROL else "edit-2")
        run_load(cluster, file, "listings")
        exit_code, output = run_load(cluster, file, "listings", "--restart")
        source = get_source(url, "listings", "L1")
        summary = (
            f"--restart exited with {exit_code} and printed [{output.splitlines()[-1]}]; "
            f"L1 is {source}, expected the price 80"
        )
        print(summary)
        return summary if source["price"] != 80 else None


run_reproduction(main)
