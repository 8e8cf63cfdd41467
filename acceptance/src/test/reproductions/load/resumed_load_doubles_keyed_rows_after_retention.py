"""C7: after the key retention, a resumed load applies its last batch again, and exits with 0.

The rows of the bulk file have their own keys, which are no UUIDv7. C7 promises a stop that names
the uncertain lines. --control gives the rows no keys. A run takes about 12 minutes.
"""

import json
import time

from connectors_support import count_repeats, create_index, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_request, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", settings={"index.idempotency.retention": "1m"})
        lines = []
        for number in range(20):
            key = {} if CONTROL else {"idempotency_key": f"import-{number}"}
            lines += [{"index": {"_id": f"L{number}", **key}}, {"price": number}]
        file = write_file(cluster, "edits.ndjson", "".join(json.dumps(x) + "\n" for x in lines))
        run_killed_load(cluster, file, "listings", 1)
        time.sleep(2)
        deadline, headers = time.monotonic() + 1200, {"Idempotency-Key": "probe"}
        while send_request(url, "PUT", "/listings/_doc/probe", {}, headers)[1]["_version"] == 1:
            if time.monotonic() > deadline:
                raise TimeoutError("the probe's key was not forgotten")
            send_request(url, "PUT", "/listings/_doc/other", {})
            time.sleep(5)
        exit_code = run_load(cluster, file, "listings")[0]
        repeat_count = count_repeats(
            url, "listings", lambda e: e["id"] if e["id"].startswith("L") else e["event_id"]
        )[1]
        summary = f"the resumed load exited with {exit_code}; {repeat_count} rows have two events"
        print(summary)
        return summary if repeat_count else None


run_reproduction(main)
