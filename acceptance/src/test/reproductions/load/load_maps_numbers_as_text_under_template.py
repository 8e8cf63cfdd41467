"""clients-65 (C8): `load` maps a price as text, although the index's templates for numbers have
ignore_malformed for its placeholders.

--control has no whole price.
CEDARLINE selects the loader.
"""

import json
import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert run_load_with_proposal(cluster, url, *arguments, executable=LOADER) == 0

        mapping = {"type": "double", "ignore_malformed": True}
        templates = [
            {name: {"match_mapping_type": name, "mapping": mapping}} for name in ("long", "double")
        ]
        create_index(url, "listings", mappings={"dynamic_templates": templates})
        prices = [2.5 if CONTROL else 2, 10.5, "n/a", "n/a"]
        file.write_text("".join(json.dumps({"price": price}) + "\n" for price in prices))
        load_file("--concurrency=1", "--bulk-size=1")
        query = {"query": {"range": {"price": {"gte": 5}}}}
        hits = send_checked(url, "POST", "/listings/_search", query)["hits"]["hits"]
        if (matches := [hit["_source"]["price"] for hit in hits]) != [10.5]:
            return f"load exited with 0, but price >= 5 matches {matches} instead of [10.5]"
        return None


run_reproduction(main)
