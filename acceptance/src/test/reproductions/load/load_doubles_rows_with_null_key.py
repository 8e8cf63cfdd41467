"""C7, B2: load writes a row twice if its action line has "idempotency_key": null.

The feed reports null for a write without a key, so a bulk file that is made from events has such
lines. The first response is lost, and the load resends the bulk. --control omits the null.
"""

import json

from connectors_support import (
    count_repeats,
    create_index,
    get_source,
    run_load,
    start_lossy_proxy,
    write_file,
)

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
ROW_COUNT = 20


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        key = {} if CONTROL else {"idempotency_key": None}
        update = {"script": {"source": "ctx._source.stock += 1"}, "upsert": {"stock": 1}}
        rows = "".join(
            f"{json.dumps({'update': {'_id': f'L{number}', **key}})}\n{json.dumps(update)}\n"
            for number in range(ROW_COUNT)
        )
        file = write_file(cluster, "edits.ndjson", rows)
        exit_code, _ = run_load(
            cluster, file, "listings", "--concurrency", 1, url=start_lossy_proxy(url)
        )
        event_count, repeat_count = count_repeats(url, "listings", lambda event: event["id"])
        summary = (
            f"exit code {exit_code}; {ROW_COUNT} rows made {event_count} events, and L0 is"
            f" {get_source(url, 'listings', 'L0')}"
        )
        print(summary)
        return summary if repeat_count else None


run_reproduction(main)
