"""clients-103 (C8): under a template without a fixed type, one fraction makes `load` map an NDJSON
field of large whole numbers as a float, which rounds all of them.

--control has no template. CEDARLINE selects the loader.
"""

import json
import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

START_SECONDS = 1_700_000_000


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        templates = [{"times": {"match": "*_at", "mapping": {"type": "{dynamic_type}"}}}]
        create_index(url, "listings", mappings={} if CONTROL else {"dynamic_templates": templates})
        values = [START_SECONDS + i for i in range(50)] + [START_SECONDS + 50.5]
        file.write_text("".join(json.dumps({"listed_at": value}) + "\n" for value in values))
        assert (
            run_load_with_proposal(
                cluster, url, file, "listings", "--concurrency=1", executable=loader
            )
            == 0
        )
        query = {"query": {"term": {"listed_at": START_SECONDS + 7}}}
        count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if count == 1 else f"{count} documents match the value of 1 row"


run_reproduction(main)
