"""clients-24 (O7, C7): --restart doubles rows without ids whose `PST` dates 0.2.0 misread.

--control has dates in UTC.
"""

import os

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction

OPTIONS = "--date-format", "yyyy-MM-dd HH:mm:ss z", "--restart"


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings")
        date = "2024-01-31 10:30:00 " + ("UTC" if CONTROL else "PST")
        for row_count, executable in (
            (100, os.environ["PREVIOUS_CEDARLINE"]),
            (101, "bin/cedarline"),
        ):
            rows = "".join(f"lamp {row},{date}\n" for row in range(row_count))
            file.write_text("title,listed\n" + rows)
            if code := load_new_rows(
                cluster, url, file, "listings", *OPTIONS, executable=executable
            ):
                raise RuntimeError(f"{executable} exited with {code}")
        if (id_count := len({event["id"] for event in read_feed(url, "listings")})) != 101:
            return f"101 rows made {id_count} documents"


run_reproduction(main)
