"""C13: a corrected row with its own idempotency key cannot be loaded as the output advises.

The server stores the mapping error under the key, and the file of rejected rows keeps that key.
--control omits the key.
"""

import json

from connectors_support import (
    create_index,
    get_source,
    parse_rejected_row_advice,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        action = {"index": {"_id": "A"} if CONTROL else {"_id": "A", "idempotency_key": "edit-1"}}
        text = json.dumps(action) + '\n{"price":"100 EUR"}\n'
        _, output = run_load(cluster, write_file(cluster, "edits.ndjson", text), "listings")
        rejected_file, options = parse_rejected_row_advice(output)
        corrected_text = rejected_file.read_text().replace(" EUR", "")
        if "give the corrected row a new key" in output:
            corrected_text = corrected_text.replace("edit-1", "edit-2")
        rejected_file.write_text(corrected_text)
        exit_code, _ = run_load(cluster, rejected_file, "listings", *options, "--append")
        if get_source(url, "listings", "A") is None:
            return f"the corrected row is not loaded, and the exit code is {exit_code}"
        return None


run_reproduction(main)
