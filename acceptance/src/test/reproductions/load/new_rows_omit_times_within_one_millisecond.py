"""C8: rows whose epoch times differ by under a millisecond count as repeats, and the offered file
of new rows omits them.

--control writes the same instants in ISO 8601. --previous uses release 0.4.0.
"""

import json
import os
import sys

from connectors_support import create_index, write_file
from load_support import load_new_rows, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else "bin/cedarline"


def format_row(fraction):
    time = f"2024-01-31T10:00:00.{fraction}Z" if CONTROL else float(f"1706695200.{fraction}")
    return json.dumps({"time": time, "event": "view"}) + "\n"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        mapping = {"type": "date", "format": "strict_date_optional_time||epoch_second"}
        create_index(url, "views", {"time": mapping})
        first = write_file(cluster, "first.ndjson", format_row("123456"))
        second = write_file(cluster, "second.ndjson", format_row("123789") + format_row("500001"))
        if run_load(cluster, url, first, "views", executable=EXECUTABLE):
            raise RuntimeError("the load of first.ndjson failed")
        exit_code = load_new_rows(cluster, url, second, "views", executable=EXECUTABLE)
        send_checked(url, "POST", "/views/_refresh")
        document_count = send_checked(url, "GET", "/views/_count")["count"]
        if document_count != 3:
            return f"exit code {exit_code}, and {document_count} documents for 3 distinct rows"
        return None


run_reproduction(main)
