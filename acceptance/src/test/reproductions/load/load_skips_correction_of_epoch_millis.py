"""clients-100 (C8): a mapped date reads 240131103000 as epoch milliseconds, in 1977. --restart with
--date-format yyMMddHHmmss then writes nothing, and exits with 0.

--control misreads the cells with another --date-format instead. CEDARLINE selects the loader.
"""

import os

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        create_index(url, "listings", mappings={"properties": {"listed": {"type": "date"}}})
        file.write_text("title,listed\nlamp,240131103000\ndesk,240215091500\n")
        first_options = ["--date-format=ddMMyyHHmmss"] if CONTROL else []
        for options in (first_options, ["--restart", "--date-format=yyMMddHHmmss"]):
            assert run_load(cluster, url, file, "listings", *options, executable=loader) == 0
        dates = {str(event["after"]["listed"]) for event in read_feed(url, "listings")}
        if not dates >= {"2024-01-31T10:30:00", "2024-02-15T09:15:00"}:
            return f"exit code 0, but the index has only the misread dates {sorted(dates)}"
        return None


run_reproduction(main)
