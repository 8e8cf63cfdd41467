"""metadata-2 (F1, W14): identical concurrent PUT /_feed requests supersede each other on a healthy
cluster.

Each of CLIENT_COUNT (900) application instances repeats the PUT of an existing consumer once.
Another client writes new fields to another index. --control sends the same PUTs one at a time.
"""

import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 900))


def describe_response(status, body):
    return (
        f"{status} {body['error']['type']}: {body['error']['reason'][:60]}"
        if status >= 300
        else "2xx"
    )


def main():
    with Cluster(3, memory="4gb", cores=4) as cluster:
        for index in ("orders", "other"):
            send_checked(cluster.urls[0], "PUT", f"/{index}", {"settings": {"number_of_shards": 1}})
        send_checked(cluster.urls[0], "PUT", "/_feed/pricing", {"index": "orders"})
        cluster.wait_for_green()
        thread_count = 1 if CONTROL else CLIENT_COUNT
        barrier, stopped = threading.Barrier(thread_count), threading.Event()

        def put_consumer(number):
            barrier.wait()
            return describe_response(
                *send_request(
                    cluster.urls[number % 3],
                    "PUT",
                    "/_feed/pricing",
                    {"index": "orders"},
                    timeout=100,
                )
            )

        def write_new_fields():
            results = Counter()
            while not stopped.wait(0.1):
                number = results.total()
                results[
                    describe_response(
                        *send_request(
                            cluster.urls[number % 3],
                            "PUT",
                            f"/other/_doc/{number}",
                            {f"field_{number}": 1},
                            timeout=100,
                        )
                    )
                ] += 1
            return results

        with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(thread_count) as clients:
            write_results = writer.submit(write_new_fields)
            start_seconds = time.monotonic()
            try:
                results = Counter(clients.map(put_consumer, range(CLIENT_COUNT)))
            finally:
                stopped.set()
        print(
            f"{time.monotonic() - start_seconds:.1f} s: {dict(results)}; other index: "
            f"{dict(write_results.result())}"
        )
        if results["2xx"] < CLIENT_COUNT:
            return (
                f"{CLIENT_COUNT - results['2xx']} of {CLIENT_COUNT} identical PUT requests "
                "failed without a fault"
            )


run_reproduction(main)
