"""C7, O7: rows that 0.2.0 converted to one document, because they differ only in a null marker, are
doubled when that column gains a value.

Each of 50 titles has one row with NULL and one with an empty cell.
--control has NULL in both rows. Needs PREVIOUS_CEDARLINE.
"""

import os

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings")
        notes = ("NULL", "NULL" if CONTROL else "")
        text = "title,note\n" + "".join(f"lamp {i},{note}\n" for i in range(50) for note in notes)
        file.write_text(text)
        previous_loader = os.environ["PREVIOUS_CEDARLINE"]
        assert load_new_rows(cluster, url, file, "listings", executable=previous_loader) == 0
        file.write_text(text + "desk,used\n")
        assert load_new_rows(cluster, url, file, "listings", "--restart") == 0
        event_count = len(read_feed(url, "listings"))
        return f"{event_count} events for 101 rows" if event_count != 101 else None


run_reproduction(main)
