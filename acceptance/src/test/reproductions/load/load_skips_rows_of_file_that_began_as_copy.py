"""C8: a file whose first content equals another's shares its derived ids permanently, so the rows
that both gain later are loaded once, with exit code 0.

north.csv and south.csv have no ids, and begin with one identical row. Each then gains 100 rows,
the same in both. Every load has --append.
--control gives south.csv another first row.
"""

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        for rows in ("", "".join(f"lamp,{price}\n" for price in range(100))):
            for name in ("north", "south"):
                file = cluster.directory / f"{name}.csv"
                file.write_text(f"title,price\n{name if CONTROL or rows else 'sample'},0\n{rows}")
                arguments = (cluster, url, file, "listings", "--append")
                if run_load(*arguments) != 0:
                    # Only the rows that north.csv has gained too need a decision.
                    assert (name, bool(rows)) == ("south", True)
                    assert run_load(*arguments, "--allow-duplicates") == 0
        titles = [event["after"]["title"] for event in read_feed(url, "listings")]
        lamp_count = titles.count("lamp")
        return f"{lamp_count} lamp events, expected 200" if lamp_count != 200 else None


run_reproduction(main)
