"""Long polls whose clients have closed their connections keep every other long poll out of the
queue (L5).

4,096 clients, one after another, start a read with wait=5m on an idle topic and disconnect. With
--control, their wait is 1s.
"""

import socket
import time
from urllib.parse import urlsplit

from cluster import CONTROL, Cluster, run_reproduction, send_request


def main():
    with Cluster(1, memory="3gb", cores=2) as cluster:
        queue_url = cluster.queue["url"]
        wait = "1s" if CONTROL else "5m"
        request = f"GET /topics/idle/events?wait={wait} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
        for _ in range(4200):
            with socket.create_connection(("127.0.0.1", urlsplit(queue_url).port)) as connection:
                connection.sendall(request.encode())
                time.sleep(0.002)
        time.sleep(20)
        try:
            status, response = send_request(queue_url, "GET", "/topics/pricing/events?wait=1s")
        except ConnectionError as error:
            status, response = None, repr(error)
        if status != 200:
            return (
                "20 s after the last client disconnected, a read of another topic gets "
                f"{status}: {response}"
            )


run_reproduction(main)
