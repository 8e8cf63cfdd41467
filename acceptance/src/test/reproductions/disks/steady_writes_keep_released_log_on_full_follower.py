"""cluster-12 (R14, R15): a released log stays while small writes continue over links with latency.

As in lagging_full_follower_keeps_released_log.py, n2 fills with a consumer's backlog, which is then
released. Here, clients keep writing small documents, and each link has 2 ms of latency.
--control sends no small writes. LATENCY_MILLIS sets the latency, and CEDARLINE the executable.
Needs unshare.
"""

import contextlib
import os
import queue
import socket
import threading
import time
from pathlib import Path

from core_support import (
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    get_usable_mib,
    load_documents,
    log_progress,
    measure_directory,
    stop_node,
    try_request,
    wait_for_full_disk_report,
)

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, wait_until

LATENCY_SECONDS = float(os.environ.get("LATENCY_MILLIS", 2)) / 1000
RECOVERY_TIMEOUT_SECONDS = 90
WRITER_COUNT = 16


class DelayedSocket:
    """Delays each write by LATENCY_SECONDS, without a limit on the throughput."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection, self.chunks = connection, queue.SimpleQueue()
        self.setsockopt = connection.setsockopt
        self.sender = threading.Thread(target=self.send_chunks, daemon=True)
        self.sender.start()

    def sendall(self, data: bytes) -> None:
        self.chunks.put((time.monotonic() + LATENCY_SECONDS, data))

    def shutdown(self, mode: int) -> None:
        self.chunks.put(None)
        self.sender.join()
        self.connection.shutdown(mode)

    def send_chunks(self) -> None:
        with contextlib.suppress(OSError):
            for due_time, data in iter(self.chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                self.connection.sendall(data)


class DelayedNetwork(Network):
    def forward_bytes(self, source, destination, sender: int, receiver: int) -> None:
        super().forward_bytes(source, DelayedSocket(destination), sender, receiver)


def overwrite_documents(url: str, size_mib: int) -> None:
    for _ in range(size_mib // 2):
        documents = [(f"L{number}", {"text": generate_text(1 << 16)}) for number in range(16)]
        load_documents(url, "listings", documents)


def measure_log(node: dict) -> int:
    return measure_directory(Path(node["data_directory"], "log/segments"))


def write_documents(url: str, number: int, stopping: threading.Event, statuses: list) -> None:
    while not stopping.wait(0.005 + number / 2000):
        statuses.append(try_request(url, "PUT", f"/listings/_doc/S{number}", {"price": 1})[0])


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        Cluster(3, memory="4gb", executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        if LATENCY_SECONDS:
            DelayedNetwork(cluster)
        url, node = cluster.urls[0], cluster.nodes[2]
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        cluster.wait_for_green()
        overwrite_documents(url, 100)
        disks.set_usable_space(node, 200)
        probe = url, "PUT", "/listings/_doc/probe", {}
        wait_for_full_disk_report(url, node)
        send_checked(*probe)
        stop_node(node)
        overwrite_documents(url, 400)
        cluster.restart(node)
        wait_until(lambda: get_usable_mib(node) == 0 and measure_log(node) > 200, 90, "full disk")
        time.sleep(5)
        stopping, statuses, start_time = threading.Event(), [], time.monotonic()
        for number in range(0 if CONTROL else WRITER_COUNT):
            arguments = url, number, stopping, statuses
            threading.Thread(target=write_documents, args=arguments, daemon=True).start()
        send_checked(url, "DELETE", "/_feed/audit")
        log_progress(f"the consumer is deleted; logs: {list(map(measure_log, cluster.nodes))}")
        wait_until(lambda: max(map(measure_log, cluster.nodes[:2])) < 100, 150, "trim of the logs")
        log_progress(f"logs in MiB: {list(map(measure_log, cluster.nodes))}")
        violation = None
        try:
            wait_until(lambda: measure_log(node) < 150, RECOVERY_TIMEOUT_SECONDS, "smaller log")
        except TimeoutError:
            violation = (
                f"{RECOVERY_TIMEOUT_SECONDS} s after the trim, n2 has {get_usable_mib(node)} MiB"
                f" usable; logs in MiB: {list(map(measure_log, cluster.nodes))};"
                f" health: {get_health(url)}"
            )
        stopping.set()
        rate = statuses.count(200) / (time.monotonic() - start_time)
        log_progress(f"the writers stop, after {rate:.0f} writes/s")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: measure_log(node) < 150, 20, "smaller log")
        log_progress(f"logs in MiB: {list(map(measure_log, cluster.nodes))}")
        return violation


enter_mount_namespace()
run_reproduction(main)
