"""C8, O7: after a load by 0.2.0, a new or corrected row with NA in a text column is taken for the
loaded row whose cell is empty. It is never written, and the exit code is 0.

0.2.0 loads a file without ids, in which the country of 100 rows is empty. The corrected file has NA
(Namibia) there. With --grown, the old rows also stay, after the new ones, and are doubled.
--control corrects the country to ZA.
"""

import os
import sys

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction

PREVIOUS_LOADER = os.environ["PREVIOUS_CEDARLINE"]
FIRST_LINES = "title,country\ndesk,DE\nchair,FR\n"


def format_rows(country: str) -> str:
    return "".join(f"lamp {i},{country}\n" for i in range(100))


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings", mappings={"properties": {"country": {"type": "keyword"}}})
        file.write_text(FIRST_LINES + format_rows(""))
        assert run_load(cluster, url, file, "listings", executable=PREVIOUS_LOADER) == 0
        country = "ZA" if CONTROL else "NA"
        old_rows = format_rows("") if "--grown" in sys.argv else ""
        file.write_text(FIRST_LINES + format_rows(country) + old_rows)
        assert run_load(cluster, url, file, "listings", "--restart") == 1
        assert run_load(cluster, url, file, "listings", "--append") == 1
        file.write_text("title,country\n" + format_rows(country))
        assert run_load(cluster, url, file, "listings", "--append", "--allow-duplicates") == 0
        countries = [event["after"].get("country") for event in read_feed(url, "listings")]
        if (countries.count(country), countries.count(None)) != (100, 100):
            return (
                f"exit code 0, but {countries.count(country)} documents have country {country} and"
                f" {countries.count(None)} have none; expected 100 of each"
            )
        return None


run_reproduction(main)
