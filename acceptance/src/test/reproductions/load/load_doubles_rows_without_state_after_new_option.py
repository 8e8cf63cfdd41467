"""clients-42 (C7): a load without its state directory, and with a further option, doubles rows.

--control keeps the options.
"""

import shutil

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings")
        file.write_text("title,price\n" + "".join(f"lamp,{row}\n" for row in range(100)))
        for options in (), () if CONTROL else ("--date-format", "d/M/yyyy"):
            # The index has the first options, so others are refused.
            assert run_load(cluster, url, file, "listings", *options) == (1 if options else 0)
            shutil.rmtree(next(cluster.directory.glob("*state*")))
        if (event_count := len(read_feed(url, "listings"))) != 100:
            return f"100 rows made {event_count} events"


run_reproduction(main)
