"""C11: --append doubles rows whose times are the same instants as their documents'.

docs/load.md says that "two times are equal if they are the same instant". The index has sales from
NDJSON, with epoch milliseconds as pandas writes them, or with the offset of strftime's %z. The same
sales are then appended as CSV. --control writes the NDJSON times with the offset +01:00.
"""

import json

from clients_support import read_feed
from connectors_support import create_index, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

CSV_TIME = "2024-01-31T10:00:00+0100"
JSON_TIMES = {"epoch": 1706691600000, "offset": CSV_TIME}
ROW_COUNT = 20


def main():
    with start_single_node() as cluster:
        url, violations = cluster.urls[0], []
        rows = "".join(f"item {i},{CSV_TIME}\n" for i in range(ROW_COUNT))
        csv_file = write_file(cluster, "sales.csv", "title,sold\n" + rows)
        for index, json_time in JSON_TIMES.items():
            create_index(url, index, {"title": {"type": "text"}, "sold": {"type": "date"}})
            sold = "2024-01-31T10:00:00+01:00" if CONTROL else json_time
            text = "".join(
                json.dumps({"title": f"item {i}", "sold": sold}) + "\n" for i in range(ROW_COUNT)
            )
            run_checked_load(cluster, write_file(cluster, f"{index}.ndjson", text), index)
            exit_code, _ = run_load(cluster, csv_file, index, "--append")
            event_count = len(read_feed(url, index))
            if event_count != ROW_COUNT:
                violations.append(
                    f"{index}: exit code {exit_code}, {event_count} events for {ROW_COUNT} sales"
                )
        return "; ".join(violations) or None


run_reproduction(main)
