"""C3: with 16 unreachable nodes in its list (one zone of 48), a write with default settings is
first sent after 80 s.

A listening socket with a full accept queue drops SYN packets, as an unreachable host does.
--control uses closed ports instead, which refuse the connection.
"""

import socket

from clients_support import run_java_source

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

UNREACHABLE_PORTS = range(BASE_PORT + 60, BASE_PORT + 76)
MAX_CALL_MILLIS = 60_000 + 15_000


def main():
    sockets = []
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        for port in [] if CONTROL else UNREACHABLE_PORTS:
            sockets += [
                socket.create_server(("127.0.0.1", port), backlog=0),
                socket.create_connection(("127.0.0.1", port)),
            ]
        urls = [f"http://127.0.0.1:{port}" for port in UNREACHABLE_PORTS] + cluster.urls
        result, millis = run_java_source(
            "SingleWrite.java", ",".join(urls), "listings"
        ).splitlines()
        print(result, millis)
        if int(millis) > MAX_CALL_MILLIS:
            return (
                f"the call returned {result.split('[')[0]} after {millis} ms; the documented "
                f"limit is {MAX_CALL_MILLIS} ms"
            )


run_reproduction(main)
