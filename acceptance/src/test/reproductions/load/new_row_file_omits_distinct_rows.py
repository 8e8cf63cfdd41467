"""C11, lead L8: the file of new rows omits rows that differ from every document.

They differ in a leading zero of a keyword, or in the zone offset of a time. The operator follows
the advice of the refusal. --control makes them differ in a digit.
"""

import re

from connectors_support import create_index, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True
HEADER = "code,sold\n"
MONDAY_ROWS = "2134,2024-01-01T10:00:00Z\nA7,2024-01-01T10:00:00+09:00\n"
TUESDAY_ROWS = "02134,2024-01-01T10:00:00Z\nA7,2024-01-01T10:00:00-05:00\nB1,2024-01-02T10:00:00Z\n"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales", {"code": {"type": "keyword"}, "sold": {"type": "date"}})
        run_checked_load(cluster, write_file(cluster, "monday.csv", HEADER + MONDAY_ROWS), "sales")
        rows = TUESDAY_ROWS.replace("T10", "T11") if CONTROL else TUESDAY_ROWS
        file = write_file(cluster, "tuesday.csv", HEADER + rows)
        exit_code, output = run_load(cluster, file, "sales", "--append")
        if advice := re.search(r"To add only the other rows, load \[(.*)] instead", output):
            exit_code, _ = run_load(cluster, advice[1], "sales", "--append")
        document_count = send_checked(url, "GET", "/sales/_count")["count"]
        summary = f"exit code {exit_code}; 5 distinct rows made {document_count} documents"
        print(summary)
        return summary if exit_code == 0 and document_count != 5 else None


run_reproduction(main)
