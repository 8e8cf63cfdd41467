"""clients-90 (C8): a resumed load converts a column by its former type, although --mappings now
maps it as a keyword. It stores 1.10 as 1.1, and --restart then exits with 0 and corrects nothing.

A strict index must stop the load before its first row, so the interrupted load runs with "dynamic":
false. The user repeats the command with --mappings. --control lets that load finish. CEDARLINE
selects the loader.
"""

import json
import os
import signal

from clients_support import read_feed, start_http_proxy, start_load
from clients_support import run_load as run_load_with_output
from load_support import create_index, run_load
from load_types_support import find_proposal

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 40_000


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mappings = {"dynamic": "strict", "properties": {"title": {"type": "text"}}}
        create_index(url, "listings", mappings=mappings)
        file.write_text("title,model\n" + "".join(f"lamp {i},1.10\n" for i in range(ROW_COUNT)))
        result = run_load_with_output(cluster, url, file, "listings", executable=loader)
        assert find_proposal(url, "listings", *result)
        send_checked(url, "PUT", "/listings/_mapping", {"dynamic": False})

        def interrupt_at_bulk(_: str, path: str) -> None:
            if "/_bulk" in path and not CONTROL:
                # A background shell ignores SIGINT. The JVM handles both signals alike.
                process.send_signal(signal.SIGTERM)

        proxy_url = start_http_proxy(BASE_PORT + 50, url, interrupt_at_bulk)
        process = start_load(cluster, proxy_url, file, "listings", executable=loader)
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
