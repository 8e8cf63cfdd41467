"""history-6 (H12): a node that is cut off from the metadata leader omits the field that an
acknowledged write has mapped.

--control cuts no link.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, Network, run_reproduction, send_checked


def main():
    with FaultCluster(3) as cluster:
        network, url = Network(cluster), cluster.urls[0]
        settings = {"number_of_shards": 3, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        if not CONTROL:
            network.isolate_nodes([2], network.RESETTING)
        time.sleep(5)
        if not any(
            try_request(url, "PUT", f"/listings/_doc/L{number}?timeout=3s", {"price": 1})[0] == 201
            for number in range(10)
        ):
            raise RuntimeError("no write was acknowledged")
        status, response = try_request(cluster.urls[2], "GET", "/listings/_mapping")
        if status == 200 and "price" not in response["listings"]["mappings"].get("properties", {}):
            return "GET _mapping omits the dynamic field of an acknowledged write"


run_reproduction(main)
