"""C7, C8: once two files have had the same content, one derives its ids from the other's path.

north.csv and south.csv have no ids, and are loaded with --restart three times. The second export of
both has only the header. The third of south.csv has its first 1,000 rows again, and one new row
that north.csv also had.
--control omits the second export of north.csv.
"""

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        lamps, chairs = (
            [f"{title},{price}\n" for price in range(1000)] for title in ("lamp", "chair")
        )
        exports = [
            ("north", lamps),
            ("south", chairs),
            *([] if CONTROL else [("north", [])]),
            ("south", []),
            ("south", chairs + lamps[:1]),
        ]
        for name, rows in exports:
            file = cluster.directory / f"{name}.csv"
            file.write_text("title,price\n" + "".join(rows))
            if exit_code := load_new_rows(cluster, url, file, "listings", "--restart"):
                raise RuntimeError(f"load exited with {exit_code}")
        # The row that north.csv also had counts as a repeat, until the user allows it.
        file.write_text("title,price\n" + lamps[0])
        assert load_new_rows(cluster, url, file, "listings", "--append", "--allow-duplicates") == 0
        titles = [event["after"]["title"] for event in read_feed(url, "listings")]
        counts = titles.count("chair"), titles.count("lamp")
        summary = (
            f"{counts[0]} chair events (expected 1000) and {counts[1]} lamp events (expected 1001)"
        )
        print(summary)
        return summary if counts != (1000, 1001) else None


run_reproduction(main)
