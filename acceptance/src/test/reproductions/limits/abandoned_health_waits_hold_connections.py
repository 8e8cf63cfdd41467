"""Health waits whose clients have closed their sockets keep their connection slots, until the node
accepts no client (L1, L5).

The node allows about 4,700 connections. The script never has more than one open. The control uses
timeout=1s.
"""

import contextlib
import os
import socket
import time

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction

WAIT_PATH = f"/_cluster/health?wait_for_nodes=2&timeout={'1s' if CONTROL else '1d'}"


def send_on_new_connection(path, reads_response):
    """Returns whether a response with status 200 was read."""
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", BASE_PORT), 5) as connection,
    ):
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        return reads_response and connection.recv(4096).startswith(b"HTTP/1.1 200")
    return False


def main():
    with Cluster(1, memory="1200mb", cores=2) as cluster:
        for index in range(5250):
            send_on_new_connection(WAIT_PATH, False)
            # The last ones are sent slowly, to take the slots that the launcher's idle connections
            # release.
            time.sleep(0.002 if index < 5200 else 1)
        time.sleep(65)
        descriptor_count = len(os.listdir(f"/proc/{cluster.nodes[0]['pid']}/fd"))
        if any(send_on_new_connection("/_cluster/health", True) for _ in range(5)):
            return None
        return (
            "65 s after the last client left, the node closes every new connection and holds "
            f"{descriptor_count} descriptors"
        )


run_reproduction(main)
