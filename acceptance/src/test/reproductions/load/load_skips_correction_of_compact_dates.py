"""clients-95 (C8): --restart with a corrected --date-format writes nothing, and exits with 0, if
the dates have only digits, as 01022024 does.

--control has dates with slashes. CEDARLINE selects the loader.
"""

import os

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader, separator = os.environ.get("CEDARLINE", "bin/cedarline"), "/" if CONTROL else ""
        create_index(url, "listings")
        file.write_text("title,listed\nlamp,01/02/2024\ndesk,03/04/2024\n".replace("/", separator))
        for pattern in ("MM/dd/yyyy", "dd/MM/yyyy"):
            options = ["--restart", "--date-format", pattern.replace("/", separator)]
            assert run_load(cluster, url, file, "listings", *options, executable=loader) == 0
        dates = {event["after"]["listed"] for event in read_feed(url, "listings")}
        if not dates >= {"2024-02-01", "2024-04-03"}:
            return f"exit code 0, but the index has only the misread dates {sorted(dates)}"
        return None


run_reproduction(main)
