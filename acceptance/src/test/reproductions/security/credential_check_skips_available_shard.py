"""metadata-8 (R8): without a metadata majority, a stored key gets 503 for an available index.

The node asks only a shard of another index, which has no majority, to confirm the key. --control
omits that other index. --previous runs the previous release.
"""

import os
import sys
import time
from typing import Any

from limits_support import SecureClient

from cluster import CONTROL, Cluster, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, options=["--secure"], executable=EXECUTABLE) as cluster:
        client = SecureClient(cluster)

        def send_checked(key: str, method: str, path: str, body: dict | None = None) -> Any:
            status, response = client.send_request(key, method, path, body)
            if status >= 300:
                raise RuntimeError(f"{method} {path}: {status} {response}")
            return response

        replica_counts = {"listings": 0} if CONTROL else {"archive": 2, "listings": 0}
        for name, replica_count in replica_counts.items():
            settings = {"number_of_shards": 1, "number_of_replicas": replica_count}
            send_checked(client.admin, "PUT", f"/{name}", {"settings": settings})
        send_checked(client.admin, "PUT", "/_feed/billing", {"index": "listings"})
        rows = send_checked(client.admin, "GET", "/_cat/shards/listings?format=json")
        survivor = next(node for node in cluster.nodes if node["name"] == rows[0]["node"])
        client.default_url = survivor["url"]
        key = client.create_api_key(
            "application", roles=["read", "write", "monitor", "feed"], consumers=["billing"]
        )
        send_checked(key, "PUT", "/listings/_doc/L1", {"price": 1})
        for node in cluster.nodes:
            if node is not survivor:
                cluster.kill(node)
        time.sleep(3)
        send_checked(key, "PUT", "/listings/_doc/L1", {"price": 2})
        cursor = send_checked(key, "POST", "/_feed/billing/_read", {})["cursor"]
        failures = []
        for method, path, body in [
            ("POST", "/_feed/billing/_commit", {"cursor": cursor}),
            ("GET", "/_feed/billing", None),
            ("POST", "/listings/_search/point_in_time?keep_alive=1m", None),
            ("GET", "/", None),
        ]:
            status, response = client.send_request(key, method, path, body)
            print(method, path, status, str(response)[:200])
            if status != 200:
                failures.append(f"{method} {path} got {status}")
        return f"the key writes and reads, but {', '.join(failures)}" if failures else None


run_reproduction(main)
