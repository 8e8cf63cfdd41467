"""C10, lead clients-132: --id-field doubles a file's rows once its only record is deleted.

The load without ids is killed, and is abandoned with the request that the loader advises. The file
is then loaded with --id-field from another state directory. --control keeps the record.
"""

from connectors_support import count_repeats, create_index, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        rows = "".join(f"L{number},100\n" for number in range(500))
        file = write_file(cluster, "listings.csv", "sku,price\n" + rows)
        run_killed_load(cluster, file, "listings", 3, "--bulk-size", 100)
        if not CONTROL:
            (record,) = send_checked(url, "GET", "/listings/_loads")["loads"]
            send_checked(url, "DELETE", f"/listings/_loads/{record['load_id']}")
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku", state="other")
        event_count, repeat_count = count_repeats(
            url, "listings", lambda event: event["after"]["sku"]
        )
        summary = (
            f"exit code {exit_code}; 500 rows made {event_count} documents, {repeat_count} of them"
            " twice"
        )
        print(summary)
        return summary if repeat_count else None


run_reproduction(main)
