"""Long polls that find no event keep a node's read slots while the index takes writes, and block
other reads (L5).

A consumer of the origin `expiry` has no events. 200 clients start a read with wait=5m and
disconnect, while other clients write. Reads of another consumer, of another and idle index, are
then timed. With --control, the long polls go to another node.
"""

import multiprocessing
import os
import random
import socket
import time
from urllib.parse import urlsplit

from feed_support import get_heap_option, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

POLL_COUNT = 200
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 12))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 16))
READ_TIMEOUT_SECONDS = 20


def write_listings(url, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        write_documents(url, "listings", random.sample(range(100_000), 20), {"price": 1500})


def main():
    with Cluster(3, memory="2500mb", cores=3) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": SHARD_COUNT}, "mappings": {"dynamic": False}},
        )
        send_checked(url, "PUT", "/orders", {"settings": {"number_of_shards": 1}})
        send_checked(url, "PUT", "/_feed/expired", {"index": "listings", "origins": ["expiry"]})
        send_checked(url, "PUT", "/_feed/fraud", {"index": "orders"})
        write_documents(url, "orders", ["order"], {"total": 1500})
        context = multiprocessing.get_context("spawn")
        writers = [
            context.Process(
                target=write_listings, args=(cluster.urls[number % 3], 120), daemon=True
            )
            for number in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        try:
            time.sleep(10)
            body = b'{"wait": "5m"}'
            for _ in range(POLL_COUNT):
                with socket.create_connection(
                    ("127.0.0.1", urlsplit(cluster.urls[int(CONTROL)]).port)
                ) as connection:
                    connection.sendall(
                        b"POST /_feed/expired/_read HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                        b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                        % (len(body), body)
                    )
                    time.sleep(0.01)
            time.sleep(2)
            durations = []
            deadline = time.monotonic() + 40
            while time.monotonic() < deadline:
                start_seconds = time.monotonic()
                try:
                    send_request(
                        url, "POST", "/_feed/fraud/_read", {}, timeout=READ_TIMEOUT_SECONDS
                    )
                except TimeoutError:
                    pass
                durations.append(time.monotonic() - start_seconds)
                time.sleep(0.2)
        finally:
            for writer in writers:
                writer.kill()
        durations.sort()
        description = (
            f"{len(durations)} reads with wait=0s on a node with "
            f"{get_heap_option(cluster.nodes[0])}:"
            f" median {durations[len(durations) // 2]:.2f} s, maximum {durations[-1]:.2f} s"
        )
        print(description)
        if durations[-1] >= READ_TIMEOUT_SECONDS:
            return f"a read got no response within {READ_TIMEOUT_SECONDS} s; {description}"


if __name__ == "__main__":
    run_reproduction(main)
