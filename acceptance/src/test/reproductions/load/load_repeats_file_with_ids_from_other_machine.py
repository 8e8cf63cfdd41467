"""C7, lead L2: from another state directory, a loaded file with ids is written again.

No --restart is given, and a later edit is reverted. --control keeps the state directory.
"""

from connectors_support import (
    count_repeats,
    create_index,
    get_source,
    run_checked_load,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        rows = "".join(f"L{number},100\n" for number in range(100))
        file = write_file(cluster, "listings.csv", "sku,price\n" + rows)
        run_checked_load(cluster, file, "listings", "--id-field", "sku")
        send_checked(url, "POST", "/listings/_update/L1", {"doc": {"price": 80}})
        exit_code, _ = run_load(
            cluster, file, "listings", "--id-field", "sku", state="state" if CONTROL else "other"
        )
        event_count, _ = count_repeats(url, "listings", lambda event: event["id"])
        summary = (
            f"exit code {exit_code}; 100 rows and one edit made {event_count} events, and the"
            f" edited L1 is {get_source(url, 'listings', 'L1')}"
        )
        print(summary)
        return summary if event_count != 101 else None


run_reproduction(main)
