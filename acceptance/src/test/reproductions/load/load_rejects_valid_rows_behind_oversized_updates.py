"""C8, lead U21: load rejects valid updates that follow oversized updates of the same document.

Each of the first six rows would grow a document beyond 4 MiB. --control has only one such row.
"""

import json

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"photos": {"type": "object", "enabled": False}})
        send_checked(url, "PUT", "/listings/_doc/A", {"photos": {"a": "x" * 4_150_000}, "price": 1})
        updates = [{"photos": {"b": "x" * 100_000}}] * (1 if CONTROL else 6) + [{"price": 2}]
        rows = "".join(
            f'{{"update":{{"_id":"A"}}}}\n{json.dumps({"doc": update})}\n' for update in updates
        )
        exit_code, _ = run_load(cluster, write_file(cluster, "edits.ndjson", rows), "listings")
        price = get_source(url, "listings", "A")["price"]
        summary = f"exit code {exit_code}; the price is {price}, expected 2"
        print(summary)
        return summary if price != 2 else None


run_reproduction(main)
