"""A TCP proxy whose connections together carry 64 KiB/s towards their target."""

import contextlib
import socket
import threading
import time

from connectors_support import PROXY_PORT

BYTES_PER_SECOND = 64 << 10
link_lock = threading.Lock()


def forward_bytes(source, destination, is_throttled):
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            if is_throttled:
                with link_lock:
                    time.sleep(len(data) / BYTES_PER_SECOND)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def start_slow_link(target_port):
    """The segment size is Ethernet's, because loopback's makes the kernel buffer megabytes."""
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    listener.bind(("127.0.0.1", PROXY_PORT))
    listener.listen()

    def accept_connections():
        while True:
            inbound = listener.accept()[0]
            outbound = socket.create_connection(("127.0.0.1", target_port))
            for arguments in ((inbound, outbound, True), (outbound, inbound, False)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
