"""A shard whose leader's clock was a day ahead in its first minutes refuses writes after the
correction (R15, W6, W14).

By default, index.idempotency.retention is 10s, the clock is wrong for 25 s, and new UUIDv7 keys are
checked. With --default-settings, no setting is changed, the clock is wrong for 10.5 minutes, and
keyless writes are checked. After the correction, the script also tries a longer retention, a
restart, a rollover, a reshard and a restore. FAKETIME_LIBRARY is the path of libfaketime.so.1.
--control leaves the clock unchanged.
"""

import subprocess
import sys
import time
from collections import Counter

from history_support import FaultCluster, create_uuid7

from cluster import CONTROL, run_reproduction, send_checked, send_request

USES_DEFAULT_SETTINGS = "--default-settings" in sys.argv


def restart_nodes(cluster):
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.restart(node)
    cluster.wait_for_green()


def restore_from_backup(cluster):
    arguments = [str(cluster.directory / "backup"), "--url", cluster.urls[0]]
    subprocess.run(["bin/cedarline", "backup", *arguments], check=True, capture_output=True)
    send_checked(cluster.urls[0], "DELETE", "/listings")
    subprocess.run(["bin/cedarline", "restore", *arguments], check=True, capture_output=True)


def count_refusals(cluster):
    """Sends 30 new writes over all nodes, and counts the statuses other than 2xx."""
    refusals = Counter()
    for number in range(30):
        headers = {} if USES_DEFAULT_SETTINGS else {"Idempotency-Key": create_uuid7()}
        status, response = send_request(
            cluster.urls[number % 3],
            "PUT",
            f"/listings/_doc/L{number}?timeout=2s",
            {"price": number},
            headers,
        )
        if status >= 300:
            if not refusals:
                print(status, response["error"]["reason"])
            refusals[status] += 1
    return dict(refusals)


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        restart_nodes(cluster)
        url, fast_node = cluster.urls[0], cluster.nodes[2]
        cluster.set_clock_offset(fast_node, 0 if CONTROL else 86_400)
        time.sleep(2)
        settings = {
            "number_of_shards": 3,
            **({} if USES_DEFAULT_SETTINGS else {"idempotency.retention": "10s"}),
        }
        send_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )
        time.sleep(630 if USES_DEFAULT_SETTINGS else 25)
        leaders = [
            row["node"]
            for row in send_checked(url, "GET", "/_cat/shards?format=json")
            if row["prirep"] == "p"
        ]
        if fast_node["name"] not in leaders:
            raise RuntimeError(f"{fast_node['name']} leads no shard: {leaders}")
        cluster.set_clock_offset(fast_node, 0)
        time.sleep(15)
        cluster.wait_for_green()
        if not (refusals := count_refusals(cluster)):
            return None

        results = [f"15 s after the correction, 30 new writes get the refusals {refusals}"]
        remedies = {
            "a retention of 7d": lambda: send_checked(
                url, "PUT", "/listings/_settings", {"idempotency.retention": "7d"}
            ),
            "a restart of all nodes": lambda: restart_nodes(cluster),
            "a rollover": lambda: cluster.run_task("/listings/_rollover", {}),
            "a reshard": lambda: cluster.run_task("/listings/_reshard", {"number_of_shards": 6}),
            "a backup and restore": lambda: restore_from_backup(cluster),
        }
        for description, apply_remedy in remedies.items():
            apply_remedy()
            results.append(f"after {description} {count_refusals(cluster)}")
        return (
            "; ".join(results)
            + f"; health is {send_checked(url, 'GET', '/_cluster/health')['status']}"
        )


run_reproduction(main)
