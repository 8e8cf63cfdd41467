"""J34 (L1, L11): once search clients hold all connections, health and /_metrics are unreachable.

Each client sends one search and keeps its connection. --control has 100 clients.
"""

import http.client
import resource
from contextlib import ExitStack, closing, suppress
from urllib.parse import urlsplit

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction, send_checked

CLIENT_COUNT = 100 if CONTROL else 6000


def main():
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (CLIENT_COUNT + 2000, max_file_count))
    with Cluster(1, memory="1gb", cores=2) as cluster, ExitStack() as connections:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings/_doc/L1?refresh=true", {"price": 1})

        def is_answered(path):
            connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=10)
            connections.enter_context(closing(connection))
            with suppress(*NETWORK_ERRORS):
                connection.request("GET", path)
                return bool(connection.getresponse().read())
            return False

        connection_count = 0
        while connection_count < CLIENT_COUNT and is_answered("/listings/_search"):
            connection_count += 1
        if paths := [path for path in ("/_metrics", "/_cluster/health") if not is_answered(path)]:
            return f"with {connection_count} search connections, {paths} get no response"


run_reproduction(main)
