"""C8: a row whose own key gets 422 idempotency_key_ambiguous_exception is not rejected. It stops
the load at every run, with the advice to run the same command again, and no later batch is loaded.

Monday's file is loaded into listings-1 by its name. The alias then moves, and Tuesday's file, which
repeats one keyed row, is loaded through it. --control loads Monday's file through the alias too.
"""

import json

from connectors_support import create_index, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def write_edits(cluster, name, numbers):
    lines = []
    for number in numbers:
        lines += [{"index": {"_id": f"L{number}", "idempotency_key": f"edit-{number}"}}, {"n": 1}]
    return write_file(cluster, name, "".join(f"{json.dumps(line)}\n" for line in lines))


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings-2")
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        monday = write_edits(cluster, "monday.ndjson", range(10))
        run_checked_load(cluster, monday, "listings" if CONTROL else "listings-1")
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        send_checked(url, "POST", "/_aliases", {"actions": actions})
        tuesday = write_edits(cluster, "tuesday.ndjson", range(9, 10010))
        results = [run_load(cluster, tuesday, "listings") for _ in range(2)]
        send_checked(url, "POST", "/listings/_refresh")
        count = send_checked(url, "GET", "/listings/_count")["count"]
        summary = (
            f"two runs exited with {[exit_code for exit_code, _ in results]}, and {count} of the "
            f"10000 new rows are loaded: {results[-1][1].strip()[-300:]}"
        )
        print(summary)
        return summary if count < 10000 else None


run_reproduction(main)
