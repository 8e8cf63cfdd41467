"""clients-121 (C8): with dynamic_date_formats and a template for dates, `load` converts matching
cells to ISO 8601, which the index does not detect. The field is text, and a range has wrong hits.

--control maps the column first. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        mapping = {"type": "date", "format": "dd/MM/yyyy"}
        mappings = {
            "dynamic_date_formats": ["dd/MM/yyyy"],
            "dynamic_templates": [{"dates": {"match_mapping_type": "date", "mapping": mapping}}],
            "properties": {"listed": mapping} if CONTROL else {},
        }
        create_index(url, "listings", mappings=mappings)
        file = cluster.directory / "listings.csv"
        file.write_text("listed\n31/01/2024\n15/03/2024\n")
        assert run_load_with_proposal(cluster, url, file, "listings", executable=loader) == 0
        query = {"query": {"range": {"listed": {"gte": "01/02/2024"}}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if hit_count == 1 else f"exit code 0, but {hit_count} hits, expected 1"


run_reproduction(main)
