"""clients-92 (C8): `load` ignores dynamic_date_formats and date_detection when it decides whether a
template applies. It maps dates as text, so a range query has wrong hits, and keywords as dates.

--control maps the columns first. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CASES = [
    (
        "date",
        {"dynamic_date_formats": ["dd.MM.yy"]},
        {"type": "date", "format": "dd.MM.yy"},
        ("13.01.23", "01.01.24", "02.03.24"),
    ),
    (
        "string",
        {"date_detection": False},
        {"type": "keyword"},
        ("2023-01-13", "2024-01-01", "2024-03-02"),
    ),
]


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        problems = []
        for name, rules, mapping, (earlier, bound, later) in CASES:
            mappings = {
                **rules,
                "dynamic_templates": [{name: {"match_mapping_type": name, "mapping": mapping}}],
                "properties": {"listed": mapping} if CONTROL else {},
            }
            create_index(url, name, mappings=mappings)
            file = cluster.directory / f"{name}.csv"
            file.write_text(f"_id,listed\n1,{earlier}\n2,{later}\n")
            assert run_load_with_proposal(cluster, url, file, name, executable=loader) == 0
            fields = send_checked(url, "GET", f"/{name}/_mapping")[name]["mappings"]["properties"]
            query = {"query": {"range": {"listed": {"gte": bound}}}}
            hit_count = send_checked(url, "POST", f"/{name}/_count", query)["count"]
            if fields["listed"]["type"] != mapping["type"] or hit_count != 1:
                problems.append(
                    f"type {fields['listed']['type']} instead of {mapping['type']},"
                    f" {hit_count} hits from {bound} (expected 1)"
                )
        return "; ".join(problems) or None


run_reproduction(main)
