"""clients-92 (C8): without a template for dates, `load` maps a column as text although its cells
match dynamic_date_formats, so a range query has wrong hits.

--control has that template.
"""

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        template_type = "date" if CONTROL else "double"
        template = {"match_mapping_type": template_type, "mapping": {"type": template_type}}
        mappings = {"dynamic_date_formats": ["dd.MM.yy"], "dynamic_templates": [{"a": template}]}
        create_index(url, "listings", mappings=mappings)
        file.write_text("_id,listed\n1,13.01.23\n2,02.03.24\n")
        assert run_load_with_proposal(cluster, url, file, "listings") == 0
        query = {"query": {"range": {"listed": {"gte": "01.01.24"}}}}
        count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if count == 1 else f"{count} hits from 01.01.24, expected 1"


run_reproduction(main)
