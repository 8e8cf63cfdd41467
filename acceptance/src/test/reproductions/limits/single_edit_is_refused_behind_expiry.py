"""D5 (L14): a single edit gets 429 while an expiry step waits behind a bulk job.

Bulks of slowly indexed documents keep the shard's indexing window closed. Another client edits one
small document at a time. With --control, the index has no expiry.
"""

import collections
import itertools
import random
import threading
import time

from limits_support import encode_bulk, try_request
from memory_support import generate_words

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DURATION_SECONDS, BULK_CLIENT_COUNT = 40, 3
COMPLETION = {
    "type": "completion",
    "max_input_length": 200,
    "contexts": [{"name": "tag", "type": "category", "path": "tags"}],
}


def create_listing(words: list[str]) -> dict:
    titles = [" ".join(random.choices(words, k=26)) for _ in range(2)]
    return {"title": titles, "tags": [str(tag) for tag in random.sample(range(100), 60)]}


def main() -> str | None:
    words = generate_words(20_000)
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 1}
        if not CONTROL:
            settings |= {"expiry.field": "ends", "expiry.after": "1s", "expiry.interval": "1s"}
        properties = {"title": COMPLETION, "tags": {"type": "keyword"}, "ends": {"type": "date"}}
        send_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"properties": properties}}
        )
        start_millis = int(time.time() * 1000)
        expiring = [(f"e{i}", {"ends": start_millis + 100 * i}) for i in range(600)]
        send_checked(url, "POST", "/listings/_bulk?refresh=true", encode_bulk(expiring))
        deadline, ids = time.monotonic() + DURATION_SECONDS, itertools.count()
        bulk_statuses = collections.Counter()

        def send_bulks() -> None:
            while time.monotonic() < deadline:
                documents = [(next(ids), create_listing(words)) for _ in range(1000)]
                body = encode_bulk(documents)
                status, response = try_request(url, "POST", "/listings/_bulk", body)
                items = response["items"] if status == 200 else []
                bulk_statuses.update(item["index"]["status"] for item in items)
                time.sleep(0.1)

        threads = [threading.Thread(target=send_bulks) for _ in range(BULK_CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        statuses, reasons = collections.Counter(), []
        while time.monotonic() < deadline:
            status, response = try_request(url, "PUT", "/listings/_doc/single", {"price": 1})
            statuses[status] += 1
            if status == 429:
                reasons.append(response["error"]["reason"])
            time.sleep(0.05)
        for thread in threads:
            thread.join()
        print(f"single edits: {dict(statuses)}; bulk items: {dict(bulk_statuses)}")
        if reasons:
            return f"{len(reasons)} of {statuses.total()} single edits got 429: {reasons[0]}"
        return None


run_reproduction(main)
