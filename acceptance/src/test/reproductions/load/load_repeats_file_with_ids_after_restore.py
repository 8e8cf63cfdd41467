"""C7: after a restore, the same command writes a loaded file with ids again, and reverts edits.

The state directory is intact, and the backup has every row and the later edit. --control omits the
deletion and the restore.
"""

from clients_support import read_feed
from connectors_support import (
    create_index,
    get_source,
    run_checked,
    run_checked_load,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url, backup_directory = cluster.urls[0], cluster.directory / "backup"
        create_index(url, "listings")
        rows = "".join(f"L{number},100\n" for number in range(100))
        file = write_file(cluster, "listings.csv", "sku,price\n" + rows)
        run_checked_load(cluster, file, "listings", "--id-field", "sku")
        send_checked(url, "POST", "/listings/_update/L1", {"doc": {"price": 80}})
        send_checked(url, "DELETE", "/listings/_doc/L2")
        send_checked(url, "DELETE", "/_feed/listings")
        run_checked("backup", backup_directory, "--url", url)
        if not CONTROL:
            send_checked(url, "DELETE", "/listings")
            run_checked("restore", backup_directory, "--url", url)
        send_checked(url, "PUT", "/_feed/listings", {"index": "listings"})
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku")
        event_count = len(read_feed(url, "listings"))
        summary = (
            f"exit code {exit_code}; the repeated load made {event_count} events; the edited L1 is"
            f" {get_source(url, 'listings', 'L1')}, and the deleted L2 is"
            f" {get_source(url, 'listings', 'L2')}"
        )
        print(summary)
        return summary if event_count else None


run_reproduction(main)
