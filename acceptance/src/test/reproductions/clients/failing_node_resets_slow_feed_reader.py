"""clients-230 (C3): a feed reader on a slow link never gets a page while one of its four addresses
answers 503 at once, because each such answer resets the count of timeouts.

The fourth address is a node with an empty disk that has not joined. --control omits it.
CLIENT_CHECKOUT selects another build of the Java client.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from clients_support import find_java
from operations_support import Deployment, call_checked, write_documents

from cluster import BASE_PORT, CONTROL, run_reproduction

BYTES_PER_SECOND = 200_000


def forward_bytes(source, destination, is_slow):
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            destination.sendall(data)
            if is_slow:
                time.sleep(len(data) / BYTES_PER_SECOND)
    for connection in source, destination:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target_port):
    while True:
        inbound = listener.accept()[0]
        outbound = socket.create_connection(("127.0.0.1", target_port))
        for arguments in (inbound, outbound, False), (outbound, inbound, True):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        write_documents(url, "listings", [(f"L{n}", {"text": "lamp " * 200}) for n in range(1000)])
        if not CONTROL:
            nodes.append(deployment.add_node("n3", 3, {"n9": 9}).start().wait_for_port())
        urls = []
        for node in nodes:
            port = BASE_PORT + 20 + node.slot
            arguments = socket.create_server(("127.0.0.1", port)), BASE_PORT + node.slot
            threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
            urls.append(f"http://127.0.0.1:{port}")
        classpath = Path(os.environ.get("CLIENT_CHECKOUT", "."), "cli/target/classpath.txt")
        source = Path(__file__).parents[1] / "support" / "ReadSlowPage.java"
        start_time = time.monotonic()
        output = subprocess.check_output(
            [find_java(), "-Xmx256m", "-cp", classpath.read_text().strip(), source, *urls],
            text=True,
        )
        print(f"{time.monotonic() - start_time:.0f} s: {output[:300]}")
        if "events 1000" not in output:
            return "the reader got no page in 90 s, although three nodes can each send it in 7 s"
    return None


run_reproduction(main)
