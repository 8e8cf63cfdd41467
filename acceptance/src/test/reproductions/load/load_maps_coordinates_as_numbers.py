"""clients-64 (C8): `load` maps an array of coordinates by the template for double, although the
index would apply its geo_point template.

--control has no whole coordinate. CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")
DECIMALS = {"decimals": {"match_mapping_type": "double", "mapping": {"type": "double"}}}
LOCATIONS = {"locations": {"match": "location", "mapping": {"type": "geo_point"}}}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert run_load_with_proposal(cluster, url, *arguments, executable=LOADER) == 0

        create_index(url, "listings", mappings={"dynamic_templates": [DECIMALS, LOCATIONS]})
        longitude = 13.1 if CONTROL else 13
        file.write_text(f'{{"location":[13.4,52.5]}}\n{{"location":[{longitude},52.5]}}\n')
        load_file()
        mappings = send_checked(url, "GET", "/listings/_mapping")["listings"]["mappings"]
        if (field := mappings["properties"]["location"])["type"] != "geo_point":
            return f"load exited with 0, but location is mapped as {field}"
        return None


run_reproduction(main)
