"""clients-111 (C8): in an index with dynamic_date_formats and an unrelated template, a text column
whose first cell is a date becomes a date, and its other rows are rejected.

--control has no template. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main(template_type="double") -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mappings = {"dynamic_date_formats": ["yyyy-MM-dd"]}
        if not CONTROL:
            template = {"match_mapping_type": template_type, "mapping": {"type": template_type}}
            mappings["dynamic_templates"] = [{"decimals": template}]
        create_index(url, "listings", mappings=mappings)
        file.write_text("available\n2024-01-31\nsoon\nlater\nnever\n")
        exit_code = run_load_with_proposal(
            cluster, url, file, "listings", "--concurrency=1", executable=loader
        )
        count = send_checked(url, "GET", "/listings/_count")["count"]
        return None if count == 4 else f"exit code {exit_code}, and {count} of 4 valid rows loaded"


if __name__ == "__main__":
    run_reproduction(main)
