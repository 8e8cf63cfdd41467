"""C7, docs/load.md#resuming: --restart writes every unchanged row again once a column of NULL gains
its first text value.

100 rows without ids have NULL as their note. One row with a note is appended.
--control appends a row with NULL.
"""

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings")
        file.write_text("title,note\n" + "".join(f"lamp {row},NULL\n" for row in range(100)))
        assert load_new_rows(cluster, url, file, "listings") == 0
        file.write_text(file.read_text() + ("chair,NULL\n" if CONTROL else "chair,scratched\n"))
        assert load_new_rows(cluster, url, file, "listings", "--restart") == 0
        event_count = len(read_feed(url, "listings"))
        return f"101 rows made {event_count} events" if event_count != 101 else None


run_reproduction(main)
