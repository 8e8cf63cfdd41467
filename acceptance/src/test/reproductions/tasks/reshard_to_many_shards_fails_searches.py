"""core-40 (H1): while an index of 2,000 documents is resharded to hundreds of shards for each node,
its searches get 503, and so do those of another index.

--control sends the same requests to an index that is created with the final number of shards.
"""

import argparse
import collections
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import encode_ndjson, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

INDICES = ("listings", "sellers")
MIN_FAILURE_COUNT = 3


def parse_options():
    parser = argparse.ArgumentParser()
    defaults = {"nodes": 3, "cores": 6, "from-shards": 256, "to-shards": 1024, "seconds": 180}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--previous", action="store_true", help="runs the previous release")
    parser.add_argument("--control", action="store_true")
    return parser.parse_args()


def send_load(urls, index, counts, stopping):
    """Alternates writes and searches, at most ten of each a second."""
    for number in itertools.takewhile(lambda _: not stopping.wait(0.1), itertools.count()):
        url = urls[number % len(urls)]
        counts["write", try_request(url, "PUT", f"/{index}/_doc/{number}", {"price": 2})[0]] += 1
        counts["search", try_request(url, "GET", f"/{index}/_count")[0]] += 1


def main():
    options = parse_options()
    executable = os.environ["PREVIOUS_CEDARLINE"] if options.previous else "bin/cedarline"
    with (
        Cluster(options.nodes, cores=options.cores, executable=executable) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        url = cluster.urls[0]
        lines = [line for n in range(2000) for line in ({"index": {"_id": n}}, {"price": 1})]
        shard_counts = (options.to_shards if CONTROL else options.from_shards, 1)
        for index, shard_count in zip(INDICES, shard_counts, strict=True):
            definition = {
                "settings": {"number_of_shards": shard_count},
                "mappings": {"properties": {"price": {"type": "long"}}},
            }
            send_checked(url, "PUT", f"/{index}?timeout=100s", definition)
            send_checked(url, "POST", f"/{index}/_bulk?timeout=100s", encode_ndjson(lines))
            send_checked(url, "POST", f"/{index}/_refresh")
        time.sleep(15)
        counts = {index: collections.Counter() for index in INDICES}
        stopping, start, task = threading.Event(), time.monotonic(), {}
        if not CONTROL:
            body = {"number_of_shards": options.to_shards}
            task_id = send_checked(url, "POST", "/listings/_reshard", body)["task"]
        for index in INDICES:
            executor.submit(send_load, cluster.urls, index, counts[index], stopping)
        while (
            time.monotonic() - start < options.seconds
            and not task.get("completed")
            and counts["listings"]["search", 503] < MIN_FAILURE_COUNT
        ):
            time.sleep(1)
            task = {} if CONTROL else try_request(url, "GET", f"/_tasks/{task_id}")[1]
        stopping.set()
        print(f"after {time.monotonic() - start:.0f} s:", counts, task.get("progress"))
    failure_counts = {index: counts[index]["search", 503] for index in INDICES}
    if any(failure_counts.values()):
        return f"searches got 503 after 10 s each, by index: {failure_counts}"
    return None


run_reproduction(main)
