"""clients-265, C8: the check of --restart for rows with keys is omitted if only the checkpoint of a
restored index's original knows the file.

Release 0.4.0 loads the file, and the index is backed up and restored. The same command is then
refused, and advises --restart. --control loads with this release, whose record is in the backup.
"""

import json
import os

from connectors_support import create_index, get_source, run_checked, write_file
from load_release_support import EXECUTABLE, run_checked_load, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

LINES = [
    *({"index": {"_id": "L1"}}, {"price": 100}),
    *({"index": {"_id": "L2"}}, {"price": 100}),
    *({"update": {"_id": "L1", "idempotency_key": "edit-1"}}, {"doc": {"price": 80}}),
    {"delete": {"_id": "L2", "idempotency_key": "edit-2"}},
]


def main():
    with start_single_node() as cluster:
        url, backup_directory = cluster.urls[0], cluster.directory / "backup"
        create_index(url, "listings", {"price": {"type": "long"}})
        text = "".join(f"{json.dumps(line)}\n" for line in LINES)
        file = write_file(cluster, "edits.ndjson", text)
        executable = EXECUTABLE if CONTROL else os.environ["CEDARLINE_0_4_0"]
        run_checked_load(cluster, file, "listings", executable=executable)
        send_checked(url, "DELETE", "/_feed/listings")
        run_checked("backup", backup_directory, "--url", url)
        send_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        run_load(cluster, file, "listings")
        exit_code, output = run_load(cluster, file, "listings", "--restart")
        sources = [get_source(url, "listings", document_id) for document_id in ("L1", "L2")]
        summary = (
            f"--restart exited with {exit_code} and printed [{output.splitlines()[-1]}]; "
            f"L1 and L2 are {sources}"
        )
        print(summary)
        return summary if sources != [{"price": 80}, None] else None


run_reproduction(main)
