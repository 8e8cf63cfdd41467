"""C7, B2: after an alias moves during a load, the advised resumption applies keyed rows twice.

3,000 bulk items have their own idempotency_key. The alias moves between the first two batches. The
load stops with "To resume in its earlier index, pass --index listings-1", which is then run.
--control has items without keys.
"""

import json

from clients_support import read_feed, start_http_proxy
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
ROW_COUNT = 3000


def format_item(row):
    key = {} if CONTROL else {"idempotency_key": f"edit-{row}"}
    return json.dumps({"index": {"_id": f"L{row}", **key}}) + '\n{"price":1}\n'


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "outbox.ndjson"
        create_index(url, "listings-1", aliases={"listings": {}})
        create_index(url, "listings-2")
        file.write_text("".join(map(format_item, range(ROW_COUNT))))
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]

        def move_alias(_, path):
            if path.endswith("/_settings") and actions:
                send_checked(url, "POST", "/_aliases", {"actions": actions})
                actions.clear()

        proxy_url = start_http_proxy(BASE_PORT + 90, url, move_alias)
        if run_load(cluster, proxy_url, file, "listings", "--concurrency=1"):
            assert run_load(cluster, url, file, "listings-1", "--concurrency=1") == 0
        counts = [len(read_feed(url, index)) for index in ("listings-1", "listings-2")]
        if sum(counts) != ROW_COUNT:
            return f"{ROW_COUNT} keyed rows made {sum(counts)} events, by index {counts}"


run_reproduction(main)
