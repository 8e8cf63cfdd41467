"""clients-90 (C8): a resumed load converts a column by its former type, although --mappings now
maps it as a keyword. It stores 1.10 as 1.1, and --restart then exits with 0 and corrects nothing.

A strict index rejects every row for an unmapped column. The user presses Ctrl-C, and repeats the
command with --mappings. --control lets the first load finish. CEDARLINE selects the loader.
"""

import json
import os
import signal

from clients_support import read_feed, start_load
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 40_000


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mappings = {"dynamic": "strict", "properties": {"title": {"type": "text"}}}
        create_index(url, "listings", mappings=mappings)
        file.write_text("title,model\n" + "".join(f"lamp {i},1.10\n" for i in range(ROW_COUNT)))
        process = start_load(cluster, url, file, "listings", executable=loader)
        print(next(line for line in process.stdout if line.startswith("Rejected")).strip())
        if not CONTROL:
            # A background shell ignores SIGINT. The JVM handles both signals alike.
            process.send_signal(signal.SIGTERM)
        process.communicate()
        mappings_file = cluster.directory / "mappings.json"
        mappings_file.write_text(json.dumps({"properties": {"model": {"type": "keyword"}}}))
        options = ["--restart", f"--mappings={mappings_file}"]
        for _ in range(2):
            exit_code = run_load(cluster, url, file, "listings", *options, executable=loader)
        assert exit_code == 0
        query = {"query": {"term": {"model": "1.10"}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        values = {repr(event["after"]["model"]) for event in read_feed(url, "listings")}
        if hit_count != ROW_COUNT:
            return f"exit code 0, but model 1.10 matches {hit_count} of {ROW_COUNT} rows: {values}"
        return None


run_reproduction(main)
