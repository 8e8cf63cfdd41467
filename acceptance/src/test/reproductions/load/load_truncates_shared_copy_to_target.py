"""clients-102 (C8): a copy_to target that gets only numbers becomes a long, without a warning, if a
CSV has an empty column with that target, or if one NDJSON field is whole and another fractional.

--control omits the empty column, and mixes both kinds in one field. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CONTENTS_BY_FORMAT = {
    "csv": "_id,price,sale_price\nL1,20.00,\nL2,19.99,\n",
    "ndjson": '{"price":20}\n{"price":10,"sale_price":19.99}\n',
}
CONTROL_CONTENTS_BY_FORMAT = {
    "csv": "_id,price\nL1,20.00\nL2,19.99\n",
    "ndjson": '{"price":20}\n{"price":10.5,"sale_price":19.99}\n',
}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        template = {"match": "*price", "mapping": {"type": "double", "copy_to": "amounts"}}
        problems = []
        for name, text in (CONTROL_CONTENTS_BY_FORMAT if CONTROL else CONTENTS_BY_FORMAT).items():
            create_index(url, name, mappings={"dynamic_templates": [{"prices": template}]})
            file = cluster.directory / f"listings.{name}"
            file.write_text(text)
            assert (
                run_load_with_proposal(
                    cluster, url, file, name, "--concurrency=1", executable=loader
                )
                == 0
            )
            query = {"query": {"range": {"amounts": {"gte": 19.5}}}}
            if (count := send_checked(url, "POST", f"/{name}/_count", query)["count"]) != 2:
                problems.append(f"{name}: {count} of 2 documents match amounts >= 19.5")
        return "; ".join(problems) or None


run_reproduction(main)
