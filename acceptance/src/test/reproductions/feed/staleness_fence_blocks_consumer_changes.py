"""metadata-9 (H13, F1, F10): a pending max_staleness fence delays changes that need no lease.

One of three nodes is down, and max_staleness is raised to 10m. docs/fences.md says that changes of
consumers and new aliases do not wait for search leases. --control raises the setting before the
node stops. --previous runs the previous release.
"""

import os
import sys
import time

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
SETTINGS = {"index.search.max_staleness": "10m"}


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, executable=EXECUTABLE) as cluster:
        settings = {"number_of_shards": 1, "number_of_replicas": 2}
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        leader = cluster.find_leader()
        url = leader["url"]
        send_checked(url, "PUT", "/_feed/billing", {"index": "listings"})
        send_checked(url, "PUT", "/listings/_doc/L1?refresh=true", {"price": 1})
        if CONTROL:
            send_checked(url, "PUT", "/listings/_settings", SETTINGS)
        cluster.kill(next(node for node in cluster.nodes if node is not leader))
        time.sleep(8)  # Exceeds the stopped node's lease under the default max_staleness.
        if not CONTROL:
            print("raise:", send_request(url, "PUT", "/listings/_settings?timeout=3s", SETTINGS))
        time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        failures = []
        for method, path, body in [
            ("PUT", "/listings/_alias/current", None),
            ("POST", "/_feed/billing/_pause", None),
            ("PUT", "/_feed/audit", {"index": "listings"}),
        ]:
            status, response = send_request(url, method, path + "?timeout=3s", body, timeout=60)
            print(method, path, status, str(response)[:300])
            if status == 400:
                raise RuntimeError(f"{method} {path}: {response}")
            if status != 200:
                failures.append(f"{method} {path} got {status}")
            elif response.get("acknowledged") is False:
                failures.append(f"{method} {path} is not acknowledged")
        print("fences:", send_checked(url, "GET", "/_cluster/fences"))
        return f"the shard accepts writes, but {', '.join(failures)}" if failures else None


run_reproduction(main)
