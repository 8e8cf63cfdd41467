"""C7: a loaded file that is renamed to the path of an earlier load loses its ids. The load is
refused as changed, and the advised --restart writes every row a second time.

yesterday.csv and today.csv have no ids and are loaded. Then today.csv replaces yesterday.csv.
--control renames it to an unused path. --previous uses the loader of PREVIOUS_CEDARLINE.
"""

import os
import sys

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction

LOADER = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        for name in ("yesterday", "today"):
            file = cluster.directory / f"{name}.csv"
            file.write_text("title,price\n" + "".join(f"{name},{i}\n" for i in range(100)))
            assert load_new_rows(cluster, url, file, "listings", executable=LOADER) == 0
        file = file.rename(cluster.directory / ("archive.csv" if CONTROL else "yesterday.csv"))
        exit_code = load_new_rows(cluster, url, file, "listings", executable=LOADER)
        assert load_new_rows(cluster, url, file, "listings", "--restart", executable=LOADER) == 0
        event_count = len(read_feed(url, "listings"))
        if event_count != 200:
            return f"exit code {exit_code}, and after --restart {event_count} events for 200 rows"
        return None


run_reproduction(main)
