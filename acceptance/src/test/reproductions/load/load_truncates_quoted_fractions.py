"""clients-112 (C8): an NDJSON field has 20 and "19.99", in an index without templates. `load` warns
that it is loaded as text, but it becomes a long, which truncates the fraction.

--control has no quotes. CEDARLINE selects the loader.
"""

import json
import os

from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        create_index(url, "listings")
        prices = [20, 19.99 if CONTROL else "19.99"]
        file.write_text("".join(json.dumps({"price": price}) + "\n" for price in prices))
        assert run_load(cluster, url, file, "listings", "--concurrency=1", executable=loader) == 0
        query = {"query": {"range": {"price": {"gte": 19.5}}}}
        count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if count == 2 else f"{count} of 2 documents match price >= 19.5"


run_reproduction(main)
