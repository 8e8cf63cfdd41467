"""clients-94 (C8): one action line with require_alias stops every run of a load into an index, so
the later batches are never sent. Release 0.2.0 rejects that row, and loads the others.

--control omits require_alias. CEDARLINE selects the loader.
"""

import json
import os

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction

ROW_COUNT = 10_000


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        create_index(url, "listings")
        actions = [{"index": {"_id": str(i)}} for i in range(ROW_COUNT)]
        if not CONTROL:
            actions[5]["index"]["require_alias"] = True
        file.write_text("".join(json.dumps(action) + '\n{"price":1}\n' for action in actions))
        exit_codes = [run_load(cluster, url, file, "listings", executable=loader) for _ in range(2)]
        if (event_count := len(read_feed(url, "listings"))) < ROW_COUNT - 1:
            return f"exit codes {exit_codes}, and {event_count} events for {ROW_COUNT} rows"
        return None


run_reproduction(main)
