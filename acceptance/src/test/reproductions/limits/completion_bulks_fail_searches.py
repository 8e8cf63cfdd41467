"""A bulk job with completion contexts makes the replica stale, so searches wait or fail (L13, S16).

One client sends bulks of 1,000 listings of about 800 bytes, one at a time. Another searches with
the default timeout. With --control, the titles are keywords.
"""

import collections
import itertools
import random
import threading
import time

from limits_support import encode_bulk, try_request
from memory_support import generate_words

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DURATION_SECONDS, MAX_LATENCY_SECONDS = 25, 5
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
        keyword = {"type": "keyword"}
        mappings = {"properties": {"title": keyword if CONTROL else COMPLETION, "tags": keyword}}
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1}, "mappings": mappings}
        )
        send_checked(url, "PUT", "/listings/_doc/first?refresh=true", create_listing(words))
        deadline, ids = time.monotonic() + DURATION_SECONDS, itertools.count()

        def send_bulks() -> None:
            while time.monotonic() < deadline:
                documents = [(next(ids), create_listing(words)) for _ in range(1000)]
                try_request(url, "POST", "/listings/_bulk", encode_bulk(documents))
                time.sleep(0.1)

        thread = threading.Thread(target=send_bulks)
        thread.start()
        statuses, failures, max_latency = collections.Counter(), [], 0.0
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            status, response = try_request(url, "GET", "/listings/_search?size=1", timeout=40)
            max_latency = max(max_latency, time.monotonic() - start_time)
            statuses[status] += 1
            if status != 200:
                failures.append(f"{status} {str(response)[:250]}")
            time.sleep(0.1)
        thread.join()
        print(f"searches: {dict(statuses)}; the slowest took {max_latency:.1f} s")
        print(f"{send_checked(url, 'GET', '/listings/_count')['count']} listings are searchable")
        if failures or max_latency > MAX_LATENCY_SECONDS:
            return f"a search took {max_latency:.1f} s; {len(failures)} failed: {failures[:1]}"
        return None


run_reproduction(main)
