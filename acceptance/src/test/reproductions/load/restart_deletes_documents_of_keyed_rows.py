"""C12: after a change of type, --restart deletes the document of each row with a key and no id.

One row has a fraction for an integer field. The operator changes the type to double, as its
rejection advises, and loads the file with --restart. --control omits the keys.
"""

import json

from clients_support import read_feed
from connectors_support import create_index, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True
PRICES = [*range(100, 199), 12.5]


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales", {"price": {"type": "long"}})
        lines = []
        for number, price in enumerate(PRICES):
            metadata = {} if CONTROL else {"idempotency_key": f"sale-{number}"}
            lines += [{"create": metadata}, {"price": price}]
        file = write_file(cluster, "sales.ndjson", "".join(f"{json.dumps(x)}\n" for x in lines))
        exit_code, output = run_load(cluster, file, "sales")
        if exit_code == 1 and "idempotency_key" in output:
            return None
        if exit_code != 3:
            raise RuntimeError(f"the first load exited with {exit_code}, expected 3")
        first_count = send_checked(url, "GET", "/sales/_count")["count"]
        cluster.run_task(
            "/sales/_rollover", {"mappings": {"properties": {"price": {"type": "double"}}}}
        )
        exit_code, _ = run_load(cluster, file, "sales", "--restart")
        count = send_checked(url, "GET", "/sales/_count")["count"]
        delete_count = sum(event["op"] == "delete" for event in read_feed(url, "sales"))
        summary = (
            f"exit code {exit_code}; the index had {first_count} documents and now has {count}, and"
            f" the feed has {delete_count} deletes"
        )
        print(summary)
        return summary if delete_count else None


run_reproduction(main)
