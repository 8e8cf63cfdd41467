"""J18 (L9, L10): health stays green while searches get 429 before they are parsed.

Idle clients hold all connections of the node. --control has no such clients.
"""

import http.client
import resource
import time
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

from cluster import CONTROL, Cluster, run_reproduction, send_checked

MAX_CLIENT_COUNT = 0 if CONTROL else 6000


def main(search_path="/listings/_search"):
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (MAX_CLIENT_COUNT + 2000, max_file_count))
    with Cluster(1, memory="1gb", cores=2) as cluster, ExitStack() as connections:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        cluster.wait_for_green()

        def is_refused(path):
            connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=10)
            connections.enter_context(closing(connection)).request("GET", path)
            with connection.getresponse() as response:
                response.read()
                return response.status == 429

        is_full = any(is_refused("/listings/_doc/L1") for _ in range(MAX_CLIENT_COUNT))
        if not CONTROL and not is_full:
            raise RuntimeError(f"the node accepted {MAX_CLIENT_COUNT} connections")
        refused_count = 0
        for _ in range(100):
            refused_count += is_refused(search_path)
            time.sleep(0.05)
        if refused_count and send_checked(url, "GET", "/_cluster/health")["status"] == "green":
            return f"{refused_count} of 100 searches got 429, and health is green"


if __name__ == "__main__":
    run_reproduction(main)
