"""core-25 (W14, L6): over links of 100 Mbit/s, a small bulk of updates to one document times out,
and the shards of other indices repeatedly lose their leaders meanwhile.

--control sets a heartbeat-interval of 500ms on the same links.
--previous runs PREVIOUS_CEDARLINE.
"""

import os
import socket
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from core_support import generate_text
from history_support import create_uuid7, encode_ndjson

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
BYTES_PER_SECOND = 12_500_000
UPDATE_COUNT = 150


class ThrottledSocket:
    bytes_per_second: int

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self.setsockopt, self.shutdown = connection.setsockopt, connection.shutdown

    def sendall(self, data: bytes) -> None:
        time.sleep(len(data) / self.bytes_per_second)
        self.connection.sendall(data)


class ThrottledNetwork(Network):
    def forward_bytes(self, source, destination, sender: int, receiver: int) -> None:
        super().forward_bytes(source, ThrottledSocket(destination), sender, receiver)


def count_elections(urls: list[str]) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return sum(
        int(float(line.split()[-1]))
        for url in urls
        for line in opener.open(url + "/_metrics").read().decode().splitlines()
        if line.startswith("cedarline_") and "leader_terms" in line
    )


def write_listings(url: str, stopping: threading.Event) -> str:
    latencies, failure_count = [], 0
    while not latencies or not stopping.wait(0.02):
        start, path = time.monotonic(), f"/listings/_doc/{len(latencies)}"
        failure_count += send_request(url, "PUT", path, {"price": 1})[0] >= 300
        latencies.append(time.monotonic() - start)
    return (
        f"of {len(latencies)} writes to another index, {failure_count} failed, and the slowest"
        f" took {max(latencies):.1f} s"
    )


def main(bytes_per_second: int = BYTES_PER_SECOND) -> str | None:
    ThrottledSocket.bytes_per_second = bytes_per_second
    with Cluster(3, memory="6gb", executable=EXECUTABLE) as cluster:
        for node in cluster.nodes if CONTROL else []:
            node["command"][node["command"].index("--heartbeat-interval") + 1] = "500ms"
        ThrottledNetwork(cluster)
        url = cluster.urls[0]
        send_checked(url, "PUT", "/manuals", {"mappings": {"dynamic": False}})
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        send_checked(url, "PUT", "/listings/_doc/0", {"price": 1})
        send_checked(url, "PUT", "/manuals/_doc/M1", {"text": generate_text(50_000)})
        cluster.wait_for_green()
        time.sleep(12)  # Leader balancing starts after 10 s.
        body = encode_ndjson([{"update": {"_id": "M1"}}, {"doc": {"views": 1}}] * UPDATE_COUNT)
        request = url, "POST", "/manuals/_bulk", body, {"Idempotency-Key": create_uuid7()}
        initial_count, stopping = count_elections(cluster.urls), threading.Event()
        with ThreadPoolExecutor() as executor:
            other_writes = executor.submit(write_listings, url, stopping)
            try:
                responses = [send_request(*request)[1] for _ in range(2)]
            finally:
                stopping.set()
        statuses = [{item["update"]["status"] for item in each["items"]} for each in responses]
        summary = (
            f"a bulk of {len(body)} bytes and its retry have statuses {statuses}, with"
            f" {count_elections(cluster.urls) - initial_count} elections; {other_writes.result()}"
        )
        print(summary)
        return None if statuses[0] == {200} else summary


if __name__ == "__main__":
    run_reproduction(main)
