"""C12: --restart replaces every document after a field with only zero dates gets its first date.

A MySQL export without ids has "sold": "0000-00-00" in each row. A seller's edit sets a date, which
dynamic mapping maps. No row's bytes change, so --restart should create only the missing documents.
--control loads the same rows as CSV.
"""

import json

from clients_support import read_feed
from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

ROW_COUNT = 20


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        if CONTROL:
            lines = ["title,sold", *(f"item {i},0000-00-00" for i in range(ROW_COUNT))]
        else:
            lines = [
                json.dumps({"title": f"item {i}", "sold": "0000-00-00"}) for i in range(ROW_COUNT)
            ]
        file = write_file(cluster, "rows.csv" if CONTROL else "rows.ndjson", "\n".join(lines))
        run_checked_load(cluster, file, "listings")
        document_id = read_feed(url, "listings")[0]["id"]
        edit = {"doc": {"sold": "2024-01-31"}}
        send_checked(url, "POST", f"/listings/_update/{document_id}", edit)
        exit_code, _ = run_load(cluster, file, "listings", "--restart")
        event_count = len(read_feed(url, "listings"))
        summary = (
            f"exit code {exit_code}; {event_count} events, expected {ROW_COUNT + 1};"
            f" the edited document is {get_source(url, 'listings', document_id)}"
        )
        print(summary)
        return summary if event_count != ROW_COUNT + 1 else None


run_reproduction(main)
