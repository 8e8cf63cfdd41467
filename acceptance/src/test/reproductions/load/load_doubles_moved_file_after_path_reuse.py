"""C7: a moved file counts as a copy if its old path had other content since, although that path is
gone. --restart then writes every row a second time, without a warning.

Two exports without ids are each loaded as inbox.csv, and then moved to an archive. The first
archived file is loaded with --restart.
--control omits the second export. --previous uses the loader of PREVIOUS_CEDARLINE.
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
        inbox = cluster.directory / "inbox.csv"
        for name in ("monday",) if CONTROL else ("monday", "tuesday"):
            inbox.write_text("title,price\n" + "".join(f"{name},{i}\n" for i in range(100)))
            assert (
                load_new_rows(cluster, url, inbox, "listings", "--restart", executable=LOADER) == 0
            )
            inbox.rename(cluster.directory / f"{name}.csv")
        file = cluster.directory / "monday.csv"
        assert load_new_rows(cluster, url, file, "listings", "--restart", executable=LOADER) == 0
        titles = [event["after"]["title"] for event in read_feed(url, "listings")]
        event_count = titles.count("monday")
        return f"{event_count} events for 100 moved rows" if event_count != 100 else None


run_reproduction(main)
