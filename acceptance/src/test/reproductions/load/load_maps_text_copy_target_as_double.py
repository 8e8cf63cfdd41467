"""clients-110 (C8): a keyword field of NDJSON has numbers and up to 1% text. `load` maps its new
copy_to target as a double, so the valid rows with text are rejected in every run.

--control has no fraction. CEDARLINE selects the loader.
"""

import json
import os

from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mappings = {"properties": {"size": {"type": "keyword", "copy_to": "all"}}}
        create_index(url, "listings", mappings=mappings)
        sizes = ["XL", 9, 10 if CONTROL else 9.5]
        file.write_text("".join(json.dumps({"size": size}) + "\n" for size in sizes))
        exit_code = run_load(cluster, url, file, "listings", "--concurrency=1", executable=loader)
        count = send_checked(url, "GET", "/listings/_count")["count"]
        return None if count == 3 else f"exit code {exit_code}, and {count} of 3 valid rows loaded"


run_reproduction(main)
