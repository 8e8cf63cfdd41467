"""C7: a file that was renamed onto a loaded path does not keep its ids for later contents.

today.csv replaces yesterday.csv, is loaded there, gains a row, and is loaded with --restart.
--control renames it to a path without loads.
"""

from pathlib import Path

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction


def write_rows(file: Path, title: str, row_count: int) -> None:
    file.write_text("title,price\n" + "".join(f"{title},{price}\n" for price in range(row_count)))


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        for name in ("yesterday", "today"):
            file = cluster.directory / f"{name}.csv"
            write_rows(file, name, 100)
            assert load_new_rows(cluster, url, file, "listings") == 0
        file = file.rename(cluster.directory / ("other.csv" if CONTROL else "yesterday.csv"))
        assert load_new_rows(cluster, url, file, "listings") == 0
        write_rows(file, "today", 101)
        exit_code = load_new_rows(cluster, url, file, "listings", "--restart")
        if (event_count := len(read_feed(url, "listings"))) > 201:
            return f"exit code {exit_code}, and {event_count} events for 201 rows"
        return None


run_reproduction(main)
