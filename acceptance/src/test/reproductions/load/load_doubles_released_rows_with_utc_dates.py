"""O7, C7: rows with "UTC" dates, which 0.2.0 read correctly, get other derived ids after the
upgrade.

PREVIOUS_CEDARLINE (0.2.0) loads 10,000 rows with --date-format 'yyyy-MM-dd HH:mm:ss z'. Then the
checkout 1. resumes that load after a kill -9; 2. loads the finished file, with one more row, with
--restart.
--control has dates without a zone.
"""

import os

from clients_support import read_feed, start_http_proxy, start_load
from load_support import create_index, load_new_rows

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction

ROW_COUNT = 10000


def main():
    released = os.environ["PREVIOUS_CEDARLINE"]
    zone, zone_pattern = ("", "") if CONTROL else (" UTC", " z")
    options = ("--date-format", "yyyy-MM-dd HH:mm:ss" + zone_pattern, "--concurrency=1")
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        file.write_text(
            "title,listed\n"
            + "".join(f"lamp {row},2024-01-31 10:30:00{zone}\n" for row in range(ROW_COUNT))
        )
        for index in ("resumed", "restarted"):
            create_index(url, index)

        def kill_after_bulk(_, path):
            if "_bulk" in path:
                process.kill()
                return False

        process = start_load(
            cluster,
            start_http_proxy(BASE_PORT + 90, url, kill_after_bulk),
            file,
            "resumed",
            *options,
            executable=released,
        )
        if process.wait(120) != -9:
            raise RuntimeError(process.stdout.read())
        load_new_rows(cluster, url, file, "resumed", *options)
        load_new_rows(cluster, url, file, "restarted", *options, executable=released)
        file.write_text(file.read_text() + f"chair,2024-02-01 09:00:00{zone}\n")
        load_new_rows(cluster, url, file, "restarted", *options, "--restart")
        resumed, restarted = read_feed(url, "resumed"), read_feed(url, "restarted")
        print([event["after"] for event in resumed if event["after"]["title"] == "lamp 0"])
        summary = (
            f"resume: {len(resumed)} events for {ROW_COUNT} rows; "
            f"restart: {len(restarted)} events for {ROW_COUNT + 1} rows"
        )
        print(summary)
        return summary if len(resumed) > ROW_COUNT or len(restarted) > ROW_COUNT + 1 else None


run_reproduction(main)
