"""C7: after --uncertain-rows skip, another machine loads a finished file with ids again.

A load of one batch is killed after the node has saved its rows. After the key retention, the
operator finishes it with --uncertain-rows skip, as advised. The record counts the skipped rows as
rejected, so another state directory takes the file for new. --control repeats the command with the
first state directory.
"""

import time

from clients_support import read_feed
from connectors_support import create_index, get_source, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

ROW_COUNT = 100
RETENTION_SECONDS = 5


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        settings = {"index.idempotency.retention": f"{RETENTION_SECONDS}s"}
        create_index(url, "listings", settings=settings)
        text = "".join(
            f'{{"index":{{"_id":"L{i}","idempotency_key":"edit-{i}"}}}}\n{{"price":10}}\n'
            if i == 0
            else f'{{"index":{{"_id":"L{i}"}}}}\n{{"price":10}}\n'
            for i in range(ROW_COUNT)
        )
        file = write_file(cluster, "listings.ndjson", text)
        run_killed_load(cluster, file, "listings", 1)
        time.sleep(RETENTION_SECONDS + 1)
        if "--uncertain-rows" not in run_load(cluster, file, "listings")[1]:
            raise RuntimeError("the load did not stop at the uncertain rows")
        run_load(cluster, file, "listings", "--uncertain-rows", "skip")
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 7})
        exit_code, _ = run_load(cluster, file, "listings", state="state" if CONTROL else "other")
        event_count, source = len(read_feed(url, "listings")), get_source(url, "listings", "L1")
        summary = (
            f"exit code {exit_code}; {event_count} events, expected {ROW_COUNT + 1};"
            f" the edited document is {source}"
        )
        print(summary)
        return summary if event_count != ROW_COUNT + 1 else None


run_reproduction(main)
