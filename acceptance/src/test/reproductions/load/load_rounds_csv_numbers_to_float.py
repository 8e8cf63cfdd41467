"""clients-120 (C8): under a template, one fraction makes a CSV column of epoch seconds a float.

--control has no fraction. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        template = {"match_mapping_type": "long", "mapping": {"type": "integer"}}
        create_index(url, "listings", mappings={"dynamic_templates": [{"integers": template}]})
        file = cluster.directory / "listings.csv"
        times = [*range(1706697000, 1706697100), 1706699000 if CONTROL else 1706699000.5]
        file.write_text("time\n" + "".join(f"{time}\n" for time in times))
        assert run_load_with_proposal(cluster, url, file, "listings", executable=loader) == 0
        query = {"query": {"term": {"time": 1706697004}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if hit_count == 1 else f"exit code 0, but {hit_count} hits, expected 1"


run_reproduction(main)
