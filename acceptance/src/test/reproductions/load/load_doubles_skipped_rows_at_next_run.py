"""clients-97 (C7): if --uncertain-rows skip has skipped all rows of a file, the next run of the
same command writes them again.

The first load loses its bulk response, and its keys expire. --control has an earlier batch with a
response. CEDARLINE selects the loader.
"""

import os
import time

from clients_support import read_feed, start_http_proxy
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_request, wait_until

ROW_COUNT = 10


def wait_for_key_expiry(url: str) -> None:
    """The delete of a missing document stores an outcome, but makes no event."""
    millis = f"{time.time_ns() // 10**6:012x}"
    headers = {"Idempotency-Key": f"{millis[:8]}-{millis[8:]}-7000-8000-000000000000"}
    wait_until(
        lambda: send_request(url, "DELETE", "/listings/_doc/probe", headers=headers)[0] == 422,
        180,
        "the expiry of a key",
    )


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        settings = {"number_of_shards": 1, "number_of_replicas": 0, "idempotency.retention": "2s"}
        create_index(url, "listings", settings=settings)
        file.write_text("_id,price\n" + "".join(f"L{i},{i}\n" for i in range(ROW_COUNT)))
        bulk_outcomes = iter([CONTROL])
        proxy_url = start_http_proxy(
            BASE_PORT + 50, url, lambda _, path: "_bulk" not in path or next(bulk_outcomes, False)
        )
        options = ["--concurrency=1", f"--bulk-size={5 if CONTROL else 1000}", "--retry-timeout=1s"]
        assert run_load(cluster, proxy_url, file, "listings", *options, executable=loader) == 1
        wait_for_key_expiry(url)
        for _ in range(2):
            run_load(cluster, url, file, "listings", "--uncertain-rows=skip", executable=loader)
        if (event_count := len(read_feed(url, "listings"))) != ROW_COUNT:
            return f"{event_count} events for {ROW_COUNT} rows"
        return None


run_reproduction(main)
