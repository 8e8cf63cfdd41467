"""clients-233 (C8): release 0.4.0 dropped cells like n/a in a search_as_you_type column, and the
resumed load keeps them in its remaining rows.

--control begins the load with this build.
"""

import collections
import os

from connectors_support import create_index, write_file
from load_release_support import run_killed_load, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

FIRST_EXECUTABLE = "bin/cedarline" if CONTROL else os.environ["CEDARLINE_0_4_0"]


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"value": {"type": "search_as_you_type"}})
        rows = "".join(f"S{number};n/a\n" for number in range(50))
        arguments = cluster, write_file(cluster, "listings.csv", "sku;value\n" + rows), "listings"
        run_killed_load(*arguments, executable=FIRST_EXECUTABLE)
        exit_code, _ = run_load(*arguments)
        hits = send_checked(url, "POST", "/listings/_search", {"size": 100})["hits"]["hits"]
        counts = dict(collections.Counter(hit["_source"].get("value") for hit in hits))
        if list(counts.values()) != [50]:
            return f"exit code {exit_code}, 50 equal cells give {counts}"
        return None


run_reproduction(main)
