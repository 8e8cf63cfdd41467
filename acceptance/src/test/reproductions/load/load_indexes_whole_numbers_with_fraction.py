"""clients-69 (C8): under some templates, `load` sends the cell 42 as 42.0. A keyword field, a
multi-field or a copy_to target then has the term "42.0", and a search for 42 misses the row.

--control has no fraction in the column. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")
MULTI_FIELD = {"type": "{dynamic_type}", "fields": {"raw": {"type": "keyword"}}}
TEMPLATES_BY_FIELD = {
    "all": [{"copies": {"match": "*", "mapping": {"copy_to": "all"}}}],
    "size.raw": [{"keywords": {"match": "*", "mapping": MULTI_FIELD}}],
    "size": [
        {name: {"match_mapping_type": name, "mapping": {"type": "keyword"}}}
        for name in ("long", "double")
    ],
}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "shoes.csv"
        file.write_text(f"title,size\nshoe,{43 if CONTROL else 42.5}\nboot,42\n")
        failed_fields = []
        for field, templates in TEMPLATES_BY_FIELD.items():
            index = "listings-" + field.replace(".", "-")
            mappings = {"dynamic_templates": templates, "properties": {"all": {"type": "text"}}}
            create_index(url, index, mappings=mappings)
            assert run_load_with_proposal(cluster, url, file, index, executable=LOADER) == 0
            request = {"query": {"match": {field: "42"}}}
            if send_checked(url, "POST", f"/{index}/_count", request)["count"] != 1:
                failed_fields.append(field)
        if failed_fields:
            return f"load exited with 0, but a search for 42 misses the cell 42 in {failed_fields}"
        return None


run_reproduction(main)
