"""C4, B8: a FeedProcessor with the defaults never gets a page of a backlog over a link of 200
KiB/s.

It repeats a read of 4 MiB, which cannot finish within its timeout of 15 s. The link could carry
the whole backlog in 22 s. --control starts the processor before the same writes, which take 40 s.
"""

import contextlib
import json
import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit

from clients_support import SUPPORT_DIRECTORY, find_java, read_classpath
from connectors_support import PROXY_PORT, create_index

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

BYTES_PER_SECOND, BULK_COUNT, BULK_SIZE, TIMEOUT_SECONDS = 200 << 10, 40, 25, 90


def forward_bytes(source, destination, is_throttled):
    with contextlib.suppress(OSError):
        while data := source.recv(8192):
            time.sleep(len(data) / BYTES_PER_SECOND if is_throttled else 0)
            destination.sendall(data)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target_port):
    while True:
        inbound = listener.accept()[0]
        outbound = socket.create_connection(("127.0.0.1", target_port))
        for arguments in ((inbound, outbound, False), (outbound, inbound, True)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def main():
    with start_single_node() as cluster:
        url, output_file = cluster.urls[0], cluster.directory / "counts"
        create_index(url, "listings")
        arguments = socket.create_server(("127.0.0.1", PROXY_PORT)), urlsplit(url).port
        threading.Thread(target=accept_connections, args=arguments, daemon=True).start()

        def start_processor():
            command = [find_java(), "-Xmx256m", "-cp", read_classpath()]
            command += [SUPPORT_DIRECTORY / "CountFeedEvents.java"]
            command += [f"http://127.0.0.1:{PROXY_PORT}", "listings"]
            cluster.restarted.append(subprocess.Popen(command, stdout=output_file.open("wb")))

        if CONTROL:
            start_processor()
        item = '{"index":{}}\n' + json.dumps({"text": "lamp " * 800}) + "\n"
        for _ in range(BULK_COUNT):
            send_checked(url, "POST", "/listings/_bulk", (item * BULK_SIZE).encode())
            time.sleep(1 if CONTROL else 0)
        if not CONTROL:
            start_processor()
        for _ in range(TIMEOUT_SECONDS):
            time.sleep(1)
            event_count = sum(map(int, output_file.read_text().split()))
            if event_count == BULK_COUNT * BULK_SIZE:
                return None
        return f"{event_count} of {BULK_COUNT * BULK_SIZE} events arrived in {TIMEOUT_SECONDS} s"


run_reproduction(main)
