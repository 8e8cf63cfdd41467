"""C8: the id log records a document that was never written. A later correction of the row to that
document counts as a respelling, and is skipped with exit code 0.

One wrong cell, 12/25/2024, makes the first load read ten dates month first. The cell is corrected,
but --restart leaves those rows, whose text is unchanged. They are then rewritten in ISO 8601, or,
with --with-option, read with --date-format. Neither writes them.
--control omits the second load. --previous uses the loader of PREVIOUS_CEDARLINE.
"""

import os
import sys

from clients_support import read_feed
from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction

LOADER = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"

        def load_dates(dates: list[str], *options: str) -> None:
            file.write_text("title,listed\n" + "".join(f"lamp,{date}\n" for date in dates))
            arguments = (cluster, url, file, "listings", "--restart", *options)
            assert load_new_rows(*arguments, executable=LOADER) == 0

        create_index(url, "listings")
        day_first_dates = [f"{day:02}/02/2024" for day in range(3, 13)]
        iso_dates = [f"2024-02-{day:02}" for day in range(3, 13)]
        load_dates([*day_first_dates, "12/25/2024"])
        if not CONTROL:
            load_dates([*day_first_dates, "25/12/2024"])
        if "--with-option" in sys.argv:
            load_dates([*day_first_dates, "25/12/2024"], "--date-format=d/M/yyyy")
        else:
            load_dates([*iso_dates, "2024-12-25"])
        stored_dates = {event["after"]["listed"] for event in read_feed(url, "listings")}
        if missing_dates := set(iso_dates) - stored_dates:
            return f"exit code 0, but {len(missing_dates)} of 10 corrected dates are in no document"
        return None


run_reproduction(main)
