"""clients-101 (C8): with a keyword template for strings, and dynamic_date_formats or no
date_detection, `load` converts 31/01/2024 to ISO 8601 but does not map it. The field is a keyword
that has neither the cell's text nor the order of dates in the index's format.

--control has no date rule. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RULES_BY_INDEX = {
    "formats": {"dynamic_date_formats": ["dd/MM/yyyy"]},
    "detection": {"date_detection": False},
}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        template = {"match_mapping_type": "string", "mapping": {"type": "keyword"}}
        problems = []
        for index, rules in RULES_BY_INDEX.items():
            mappings = {"dynamic_templates": [{"strings": template}], **({} if CONTROL else rules)}
            create_index(url, index, mappings=mappings)
            file = cluster.directory / f"{index}.csv"
            file.write_text("_id,listed\n1,31/01/2024\n2,15/03/2024\n")
            assert run_load_with_proposal(cluster, url, file, index, executable=loader) == 0
            mappings = send_checked(url, "GET", f"/{index}/_mapping")[index]["mappings"]
            field_type = mappings["properties"]["listed"]["type"]
            value = send_checked(url, "GET", f"/{index}/_doc/1")["_source"]["listed"]
            query = {"query": {"range": {"listed": {"gte": "01/02/2024", "format": "dd/MM/yyyy"}}}}
            response = send_request(url, "POST", f"/{index}/_count", query)[:2]
            if field_type != "date" and value != "31/01/2024":
                problems.append(
                    f"{index}: 31/01/2024 is the {field_type} {value}, and a range with 1 expected"
                    f" hit gives {response}"
                )
        return "; ".join(problems) or None


run_reproduction(main)
