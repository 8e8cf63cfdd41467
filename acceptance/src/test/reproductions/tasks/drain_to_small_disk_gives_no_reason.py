"""A drain whose only target refuses the copy for lack of space waits without a reason (R13).

The target has room for the replica, but would then have under 512 MiB of usable space. --control
gives it ample space. Needs unshare.
"""

import os
import time

from core_support import (
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    load_documents,
    log_progress,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

OBSERVATION_SECONDS = 50


def main() -> str | None:
    enter_mount_namespace()
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(4, memory="4gb", cores=4, executable=executable) as cluster:
        url = cluster.urls[0]
        body = {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", body)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings", "origins": ["repair"]})
        for batch in range(20):
            documents = [(f"L{batch}-{each}", {"text": generate_text(10**5)}) for each in range(20)]
            load_documents(url, "listings", documents)
        cluster.wait_for_green()
        voters = {row["node"] for row in send_checked(url, "GET", "/_cat/shards?format=json")}
        target = next(node for node in cluster.nodes if node["name"] not in voters)
        drained = [node for node in cluster.nodes if node["name"] in voters][-1]
        with SmallDisks(cluster, [target], 4096) as disks:
            time.sleep(4)  # The node builds its reserve files.
            disks.set_usable_space(target, 2000 if CONTROL else 540)
            cluster.kill(drained)
            path = f"/_nodes/{drained['name']}/_drain"
            send_checked(url, "POST", path)
            try:
                wait_until(
                    lambda: send_checked(url, "GET", path)["completed"],
                    OBSERVATION_SECONDS,
                    "drain",
                )
            except TimeoutError as error:
                log_progress(error)
            status = send_checked(url, "GET", path)
            markers = send_checked(url, "POST", "/_feed/audit/_read", {"wait": "2s"})["events"]
            lines = (cluster.directory / "launcher.log").read_text().splitlines()
            log_progress([line[:250] for line in lines if "are usable" in line][-2:])
            if len(markers) <= 1 and (status["completed"] or "problem" in status):
                return None
            return (
                f"after {OBSERVATION_SECONDS} s the drain is {status}, the feed has {len(markers)} "
                f"repair markers, and health is {get_health(url)}"
            )


run_reproduction(main)
