"""clients-71 (C8): a template maps whole numbers as double. If a column has one fraction, `load`
sends its whole values with fractions too, so the field becomes a float and rounds them.

--control has no fraction in the column. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")
TEMPLATE = {"numbers": {"match_mapping_type": "long", "mapping": {"type": "double"}}}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "prices.csv"
        create_index(url, "listings", mappings={"dynamic_templates": [TEMPLATE]})
        prices = [*range(20_000_000, 20_020_000), 19 if CONTROL else 19.99]
        file.write_text("_id,price\n" + "".join(f"{i},{price}\n" for i, price in enumerate(prices)))
        assert run_load_with_proposal(cluster, url, file, "listings", executable=LOADER) == 0
        request = {"query": {"term": {"price": 20_000_004}}}
        if (hit_count := send_checked(url, "POST", "/listings/_count", request)["count"]) != 1:
            mappings = send_checked(url, "GET", "/listings/_mapping")["listings"]["mappings"]
            return f"a unique price has {hit_count} hits in {mappings['properties']['price']}"
        return None


run_reproduction(main)
