"""S1, H9: an _mget through an alias reports index_not_found_exception for documents that exist, on
a node that was cut off while one `POST /_aliases` added a new index and removed the old one.

The request also names an index that the node does not know yet, here the new index itself.
--control omits that item. EXECUTABLE selects another release.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
)


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        network = Network(cluster)
        metadata_leader = find_metadata_leader_index(cluster)
        coordinator, url = (metadata_leader + 1) % 3, cluster.urls[metadata_leader]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-1/_doc/L1", {"price": 1})
        cluster.wait_for_green()
        network.isolate_nodes([coordinator], Network.BUFFERING)
        time.sleep(2)
        send_checked(url, "PUT", "/listings-2/_doc/L1", {"price": 1})
        actions = [
            {"add": {"index": "listings-2", "alias": "listings"}},
            {"remove_index": {"index": "listings-1"}},
        ]
        print(send_checked(url, "POST", "/_aliases", {"actions": actions}))
        time.sleep(1)
        names = ["listings"] if CONTROL else ["listings", "listings-2"]
        body = {"docs": [{"_index": name, "_id": "L1"} for name in names]}
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(
                send_checked, cluster.urls[coordinator], "POST", "/_mget", body
            )
            time.sleep(0.1)
            network.open_links()
            item = result.result()["docs"][0]
        print(item)
        if item.get("error", {}).get("type") == "index_not_found_exception":
            return f"the item of the alias got index_not_found_exception: {item['error']['reason']}"
        return None


run_reproduction(main)
