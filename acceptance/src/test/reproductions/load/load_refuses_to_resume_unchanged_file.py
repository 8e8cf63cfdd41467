"""C7: an unchanged file cannot be resumed under its own path after a symbolic link to it has moved
on.

latest.csv points at monday.csv, whose load is killed. It then points at tuesday.csv (other ids),
which is loaded. monday.csv is loaded again, and with --restart if that is refused. --control names
both files without the link.
"""

import itertools

from clients_support import read_feed, start_http_proxy, start_load
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction

OPTIONS = ("--id-field=sku", "--concurrency=1")


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, bulk_counter = cluster.urls[0], itertools.count(1)
        monday, tuesday, link = (
            cluster.directory / f"{name}.csv" for name in ("monday", "tuesday", "latest")
        )
        for file in (monday, tuesday):
            file.write_text(
                "sku,price\n" + "".join(f"{file.stem}-{row},{row}\n" for row in range(5000))
            )
        create_index(url, "listings")

        def kill_after_fourth_bulk(_, path):
            if "_bulk" in path and next(bulk_counter) == 4:
                process.kill()
                return False

        link.symlink_to(monday)
        proxy_url = start_http_proxy(BASE_PORT + 90, url, kill_after_fourth_bulk)
        process = start_load(cluster, proxy_url, monday if CONTROL else link, "listings", *OPTIONS)
        if process.wait(120) != -9:
            raise RuntimeError(process.stdout.read())
        link.unlink()
        link.symlink_to(tuesday)
        run_load(cluster, url, tuesday if CONTROL else link, "listings", *OPTIONS, "--restart")
        if run_load(cluster, url, monday, "listings", *OPTIONS):
            run_load(cluster, url, monday, "listings", *OPTIONS, "--restart")
        event_count = len(read_feed(url, "listings"))
        summary = f"10000 rows made {event_count} events"
        print(summary)
        return summary if event_count != 10000 else None


run_reproduction(main)
