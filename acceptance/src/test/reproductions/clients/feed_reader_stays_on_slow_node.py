"""operations-110, C3: a feed reader never leaves a node whose link is slow, although two others are
fast. The link to the first of three nodes carries 2 KiB/s towards the client, and the backlog has
4 MB. --control leaves that link fast. FEED_EXECUTABLE selects another release's `feed tail`.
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
TIMEOUT_SECONDS = 75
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


def accept_connections(listener):
    while True:
        inbound = listener.accept()[0]
        outbound = socket.create_connection(("127.0.0.1", BASE_PORT))
        for arguments in (inbound, outbound, False), (outbound, inbound, not CONTROL):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        documents = [(f"L{number}", {"text": "lamp " * 200}) for number in range(EVENT_COUNT)]
        write_documents(url, "listings", documents)
        listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=accept_connections, args=(listener,), daemon=True).start()
        urls = f"http://127.0.0.1:{PROXY_PORT},{nodes[1].url},{nodes[2].url}"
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
                " although two of its three nodes are fast"
            )


run_reproduction(main)
