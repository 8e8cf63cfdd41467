"""metadata-5 (H8, O8): during a rolling upgrade, health says that no document of an index with
expiry.after "6M" expires, while a shard leader of 0.2.0 deletes day-old documents.

A node must refuse that upgrade, and no document may expire after a full stop. PREVIOUS_CEDARLINE is
the executable of 0.2.0. --control does not try the rolling upgrade.
"""

import os
import subprocess
import time

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until


def main():
    with Cluster(3, memory="4gb", cores=4, executable=os.environ["PREVIOUS_CEDARLINE"]) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "number_of_shards": 3,
                    "expiry.field": "at",
                    "expiry.after": "6M",
                    "expiry.interval": "1s",
                },
                "mappings": {"properties": {"at": {"type": "date"}}},
            },
        )
        for node in cluster.nodes:
            cluster.kill(node)
            arguments = node["command"][node["command"].index("node") :]
            node["command"] = ["env", "CEDARLINE_JAVA_OPTS=-Xmx700m", "bin/cedarline", *arguments]
            if not CONTROL:
                result = subprocess.run(node["command"], capture_output=True, text=True, timeout=60)
                if result.returncode != 1 or "--all-nodes-stopped" not in result.stderr:
                    return f"a rolling upgrade from level 1 was not refused: {result.stderr}"
        for node in cluster.nodes:
            node["command"].append("--all-nodes-stopped")
            cluster.restart(node)
        cluster.wait_for_green()
        wait_until(
            lambda: any(
                row["node"] == "n2" and row["prirep"] == "p"
                for row in send_checked(url, "GET", "/_cat/shards?format=json")
            ),
            60,
            "leader on n2",
        )
        problems = send_checked(url, "GET", "/_cluster/health").get("problems", [])
        for number in range(30):
            send_checked(
                url, "PUT", f"/listings/_doc/{number}", {"at": int(time.time() - 86400) * 1000}
            )
        time.sleep(6)
        missing_count = sum(
            send_request(url, "GET", f"/listings/_doc/{number}")[0] == 404 for number in range(30)
        )
        if missing_count and any("no document expires" in problem for problem in problems):
            return (
                f"health says 'no document expires', but {missing_count} of 30 day-old documents "
                "are deleted"
            )


run_reproduction(main)
