"""L1, L3: an _mget of 10,000 small documents gets a 413 if an alias of its index changes meanwhile.
The same request succeeds before and afterwards, although "a 413 cannot fit an idle node".

The coordinator's links are delayed for 300 ms, so that the shards' fence precedes the gets.
--control omits the change of the alias. EXECUTABLE selects another release.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import write_documents

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)

IDS = [f"L{number}" for number in range(10_000)]


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="2400mb", cores=4, executable=executable) as cluster:
        network = Network(cluster)
        metadata_leader = find_metadata_leader_index(cluster)
        coordinator, url = (metadata_leader + 1) % 3, cluster.urls[metadata_leader]
        settings = {"number_of_shards": 48, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        write_documents(url, "listings", ((each, {"price": 1}) for each in IDS))
        request = (cluster.urls[coordinator], "POST", "/listings/_mget", {"ids": IDS})
        with ThreadPoolExecutor(2) as executor:
            for number in range(5):
                send_checked(*request)
                network.isolate_nodes([coordinator], Network.BUFFERING)
                result = executor.submit(send_request, *request)
                time.sleep(0.05)
                path = "/" if CONTROL else f"/listings/_alias/alias-{number}"
                change = executor.submit(send_checked, url, "GET" if CONTROL else "PUT", path)
                time.sleep(0.25)
                network.open_links()
                change.result()
                status, body = result.result()
                print(status)
                if status == 413:
                    send_checked(*request)
                    return f"413, and 200 for its repetition: {body['error']['reason']}"
                time.sleep(1)
        return None


run_reproduction(main)
