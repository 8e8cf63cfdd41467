"""C7, docs/load.md#resuming: a change of the mappings changes the derived ids of rows with codes.

100 rows without ids have a zip code with a leading zero, mapped as long. A rollover maps it as
keyword. The file gains one row, and is loaded with --restart.
--control has zip codes without a leading zero.
"""

import os

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def create_mappings(zip_type):
    return {"properties": {"title": {"type": "text"}, "zip": {"type": zip_type}}}


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings", mappings=create_mappings("long"))
        code = "92134" if CONTROL else "02134"
        file.write_text("title,zip\n" + "".join(f"lamp {row},{code}\n" for row in range(100)))
        # Later releases reject a code that would lose its leading zero.
        loader = os.environ["CEDARLINE_0_3_0"]
        assert load_new_rows(cluster, url, file, "listings", executable=loader) == 0
        cluster.run_task("/listings/_rollover", {"mappings": create_mappings("keyword")})
        file.write_text(file.read_text() + "chair,90210\n")
        assert load_new_rows(cluster, url, file, "listings", "--restart") == 0
        event_count = len(read_feed(url, "listings"))
        return f"101 rows made {event_count} events" if event_count != 101 else None


run_reproduction(main)
