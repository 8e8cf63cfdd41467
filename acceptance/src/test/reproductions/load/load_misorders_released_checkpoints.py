"""C7, O7: checkpoints of 0.2.0 are ordered by their files' modification times, which a run that
sends nothing changes. An interrupted load then begins again instead of resuming, and doubles
events.

0.2.0 loads export.csv, which is archived. Its load of the next export, with --restart, is killed.
After the upgrade, a load of the archived file sends nothing, and the killed command is repeated.
--control omits the load of the archived file. --previous uses PREVIOUS_CEDARLINE throughout.
"""

import itertools
import os
import sys

from clients_support import read_feed, start_http_proxy, start_load
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction

PREVIOUS_LOADER = os.environ["PREVIOUS_CEDARLINE"]
LOADER = PREVIOUS_LOADER if "--previous" in sys.argv else "bin/cedarline"
OPTIONS = ("--restart", "--bulk-size=20", "--concurrency=1")


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "export.csv"
        create_index(url, "listings")
        file.write_text("_id,price\ndesk,1\n")
        assert run_load(cluster, url, file, "listings", executable=PREVIOUS_LOADER) == 0
        archived_file = file.rename(cluster.directory / "export-1.csv")
        file.write_text("_id,price\n" + "".join(f"L{i},{i}\n" for i in range(100)))
        bulk_numbers = itertools.count(1)

        def kill_at_fourth_bulk(_method: str, path: str) -> None:
            if "_bulk" in path and next(bulk_numbers) == 4:
                load.kill()

        proxy_url = start_http_proxy(BASE_PORT + 60, url, kill_at_fourth_bulk)
        load = start_load(
            cluster, proxy_url, file, "listings", *OPTIONS, executable=PREVIOUS_LOADER
        )
        assert load.wait(120) == -9
        if not CONTROL:
            assert run_load(cluster, url, archived_file, "listings", executable=LOADER) == 0
        assert run_load(cluster, url, file, "listings", *OPTIONS, executable=LOADER) == 0
        event_count = len(read_feed(url, "listings"))
        return f"{event_count} events for 101 rows" if event_count != 101 else None


run_reproduction(main)
