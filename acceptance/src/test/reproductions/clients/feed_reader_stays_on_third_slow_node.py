"""clients-221 (C3), the remainder of operations-110: after timeouts at two nodes, a feed reader
stays for good on a third with a slow link, although the other nodes are fast.

Three slow links of 2 KiB/s are listed first, and then the fast addresses. --control lists two slow
links. FEED_EXECUTABLE selects another release's `feed tail`.
"""

import contextlib
import os
import socket
import threading
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    run_command,
    write_documents,
)

from cluster import BASE_PORT, CONTROL, run_reproduction

EVENT_COUNT = 4000
BYTES_PER_SECOND = 2048
# Each timeout of `feed tail` takes 60 s, so this allows for one at each slow link.
TIMEOUT_SECONDS = 240
PROXY_PORT = BASE_PORT + 20


def forward_bytes(source, destination, is_slow):
    with contextlib.suppress(OSError):
        while data := source.recv(BYTES_PER_SECOND // 2 if is_slow else 1 << 16):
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
        documents = [(f"L{number}", {"text": "lamp " * 200}) for number in range(EVENT_COUNT)]
        write_documents(url, "listings", documents)
        slow_urls = []
        for index, node in enumerate(nodes[: 2 if CONTROL else 3]):
            listener = socket.create_server(("127.0.0.1", PROXY_PORT + index))
            arguments = listener, int(node.url.rsplit(":", 1)[1])
            threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
            slow_urls.append(f"http://127.0.0.1:{PROXY_PORT + index}")
        urls = ",".join(slow_urls + [node.url for node in nodes[1:]])
        start_time = time.monotonic()
        exit_code, output = run_command(
            *["feed", "tail", "pricing", "--exit-at-end", "--url", urls],
            executable=os.environ.get("FEED_EXECUTABLE", CURRENT_EXECUTABLE),
            timeout=TIMEOUT_SECONDS,
        )
        event_count = output.count('"event_id"')
        print(f"exit code {exit_code}, {event_count} events, {time.monotonic() - start_time:.0f} s")
        if exit_code > 0:
            raise RuntimeError(f"feed tail exited with {exit_code}: {output[-300:]}")
        if event_count < EVENT_COUNT:
            return (
                f"feed tail printed {event_count} of {EVENT_COUNT} events in {TIMEOUT_SECONDS} s,"
                " although two of its five addresses are fast"
            )


run_reproduction(main)
