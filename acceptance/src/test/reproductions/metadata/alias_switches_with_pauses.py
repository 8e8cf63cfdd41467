"""Checks that no node exits while an alias switches and nodes pause (R15).

This is the setting in which J25 was seen once. The script has not shown that bug.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from history_support import NOT_SENT, FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked


def main():
    generator, switch_count = random.Random(25), 0
    with FaultCluster(3) as cluster, ThreadPoolExecutor(1) as executor:
        send_checked(cluster.urls[0], "PUT", "/listings-0")
        send_checked(cluster.urls[0], "PUT", "/listings-1", {"aliases": {"listings": {}}})
        for iteration in range(20):
            paused, coordinator = generator.sample(cluster.nodes, 2)
            pause = executor.submit(
                cluster.pause, paused, 0 if CONTROL else generator.choice([0.3, 1, 2, 6])
            )
            actions = [
                {
                    "add": {
                        "index": f"listings-{number}",
                        "alias": "listings",
                        "is_write_index": number == iteration % 2,
                    }
                }
                for number in range(2)
            ]
            switch_count += (
                try_request(coordinator["url"], "POST", "/_aliases", {"actions": actions})[0] == 200
            )
            for url in cluster.urls:
                try_request(url, "PUT", f"/listings/_doc/{iteration}", {"price": iteration})
            pause.result()
            for node in cluster.nodes:
                if try_request(node["url"], "GET", "/")[0] == NOT_SENT:
                    return f"node {node['name']} refuses connections after switch {iteration}"
        if not switch_count:
            raise RuntimeError("no alias switch succeeded")
        print(f"{switch_count} switches succeeded")


run_reproduction(main)
