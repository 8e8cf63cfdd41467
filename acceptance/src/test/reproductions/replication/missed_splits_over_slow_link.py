"""A node that missed a reshard never catches up over a link of 100 Mbit/s (R14, R15).

A node is down while about 100 MiB are written and the index is resharded. A consumer that has not
read yet holds the log. The node returns behind proxies that limit its inbound traffic to 100 Mbit/s
in total. With --control, there is no reshard, and the node catches up over the same link.
"""

import contextlib
import multiprocessing
import socket
import time

from core_support import MIB, get_health, load_documents, log_progress

from cluster import (
    CONTROL,
    Cluster,
    Network,
    is_running,
    run_reproduction,
    send_checked,
    wait_until,
)

SHARD_COUNT = 24
SLOW_NODE_INDEX = 2
LINK_BYTES_PER_SECOND = 12_500_000
RECOVERY_TIMEOUT_SECONDS = 100


class SlowNetwork(Network):
    """While is_limited is set, the connections to SLOW_NODE_INDEX share LINK_BYTES_PER_SECOND."""

    def __init__(self, cluster):
        self.is_limited = multiprocessing.RawValue("b", 0)
        self.next_send_time = multiprocessing.Value("d", 0)
        self.limited_byte_count = multiprocessing.RawValue("q", 0)
        super().__init__(cluster)

    def forward_bytes(self, source, destination, sender, receiver):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if receiver == SLOW_NODE_INDEX and self.is_limited.value:
                    with self.next_send_time.get_lock():
                        send_time = (
                            max(self.next_send_time.value, time.monotonic() - 0.02)
                            + len(data) / LINK_BYTES_PER_SECOND
                        )
                        self.next_send_time.value = send_time
                        self.limited_byte_count.value += len(data)
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main():
    with Cluster(3, memory="4gb") as cluster:
        network = SlowNetwork(cluster)
        url, node = cluster.urls[0], cluster.nodes[SLOW_NODE_INDEX]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": SHARD_COUNT}, "mappings": {"dynamic": False}},
        )
        cluster.wait_for_green()
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        cluster.kill(node)
        for number in range(100):
            load_documents(
                url,
                "listings",
                [(f"L{number}-{each}", {"text": "word " * 2000}) for each in range(100)],
            )
        if not CONTROL:
            cluster.run_task("/listings/_reshard", {"number_of_shards": 2 * SHARD_COUNT})
        network.is_limited.value = 1
        cluster.restart(node)
        log_progress("the node is starting")
        try:
            wait_until(
                lambda: get_health(url)[0] == "green", RECOVERY_TIMEOUT_SECONDS, "green health"
            )
            log_progress(
                "health is green; the node has received "
                f"{network.limited_byte_count.value // MIB} MiB"
            )
            return None
        except TimeoutError:
            status, problems = get_health(url)
            return (
                f"after {RECOVERY_TIMEOUT_SECONDS} s the node has received "
                f"{network.limited_byte_count.value // MIB} MiB for a "
                f"backlog of 100 MiB; health is {status} with {len(problems or [])} problems, "
                f"such as {(problems or [])[-1:]}; "
                f"running nodes: {[is_running(each) for each in cluster.nodes]}"
            )


run_reproduction(main)
