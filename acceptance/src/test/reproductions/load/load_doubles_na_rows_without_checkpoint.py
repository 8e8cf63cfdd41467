"""docs/load.md#resuming: without its checkpoint, a load writes a row without an id only if it is
new. A column of only NA doubles every row instead.

The same file is loaded twice, and the state directory is deleted in between.
--control has EU instead of NA.
"""

import shutil

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings")
        region = "EU" if CONTROL else "NA"
        file.write_text("title,region\n" + "".join(f"lamp {row},{region}\n" for row in range(100)))
        for _ in range(2):
            assert run_load(cluster, url, file, "listings") == 0
            shutil.rmtree(cluster.directory / "load-state")
        event_count = len(read_feed(url, "listings"))
        return f"100 rows made {event_count} events" if event_count != 100 else None


run_reproduction(main)
