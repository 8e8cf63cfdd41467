"""The rebuild after the loss of one node takes another below the space that writes need, so writes
stop (B1, L6).

Four nodes. The node without a replica of the index archive (150 MiB) has 600 MiB of usable space. A
node that holds archive is killed, and the cluster rebuilds its replica there. Writes to another
index, listings, are then checked. With --control, dead-node-timeout is so long that nothing is
rebuilt. Needs unshare.
"""

import os
import time

from core_support import (
    MIN_USABLE_MIB,
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_usable_mib,
    load_documents,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

# Covers the timeout, the copy, and the trim of the copied log.
SETTLING_SECONDS = 100


def main():
    enter_mount_namespace()
    os.environ["CEDARLINE_NODE_DEAD_NODE_TIMEOUT"] = "1h" if CONTROL else "20s"
    with (
        Cluster(4, memory="4gb", cores=8) as cluster,
        SmallDisks(cluster, cluster.nodes, 4096) as disks,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/archive", {"mappings": {"dynamic": False}})
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 4}})
        cluster.wait_for_green()
        for number in range(75):
            load_documents(
                url,
                "archive",
                [(f"A{number}-{each}", {"text": generate_text(1 << 17)}) for each in range(16)],
            )
        holders = {
            row["node"]
            for row in send_checked(url, "GET", "/_cat/shards?format=json")
            if row["index"] == "archive"
        }
        spare_node = next(node for node in cluster.nodes if node["name"] not in holders)
        url = spare_node["url"]
        disks.set_usable_space(spare_node, 600)

        def list_write_errors():
            responses = [
                try_request(url, "PUT", f"/listings/_doc/L{number}", {}) for number in range(40)
            ]
            return [
                (status, response["error"]["reason"])
                for status, response in responses
                if status not in (200, 201)
            ]

        time.sleep(3)
        if errors := list_write_errors():
            raise RuntimeError(f"writes fail before the fault: {errors[0]}")
        cluster.kill(next(node for node in cluster.nodes if node["name"] in holders))
        time.sleep(SETTLING_SECONDS)
        if errors := list_write_errors():
            return (
                f"{SETTLING_SECONDS} s after the loss of one node, {len(errors)} of 40 writes to "
                f"listings fail, such as {errors[0]}; "
                f"the target of the rebuild has {get_usable_mib(spare_node)} MiB of usable space"
            )
        if (usable_mib := get_usable_mib(spare_node)) < MIN_USABLE_MIB:
            return f"the rebuild has left its target only {usable_mib} MiB of usable space"
        return None


run_reproduction(main)
