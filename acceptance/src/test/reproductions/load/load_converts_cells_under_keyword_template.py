"""clients-60 (C8): if a template for long precedes a column's keyword template, `load` maps the
column as keyword, but sends its cells as numbers: 1.10 becomes 1.1.

--control omits the template for long.
CEDARLINE selects the loader.
"""

import os

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")
INTEGERS = {"integers": {"match_mapping_type": "long", "mapping": {"type": "integer"}}}
VERSIONS = {"versions": {"match": "version", "mapping": {"type": "keyword"}}}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert run_load_with_proposal(cluster, url, *arguments, executable=LOADER) == 0

        templates = [VERSIONS] if CONTROL else [INTEGERS, VERSIONS]
        create_index(url, "listings", mappings={"dynamic_templates": templates})
        file.write_text("_id,version\na,1.10\nb,1.1\nc,2.0\n")
        load_file()
        versions = [
            send_checked(url, "GET", f"/listings/_doc/{name}")["_source"]["version"]
            for name in "abc"
        ]
        if versions != ["1.10", "1.1", "2.0"]:
            return f"load exited with 0, but stored the cells 1.10, 1.1 and 2.0 as {versions}"
        return None


run_reproduction(main)
