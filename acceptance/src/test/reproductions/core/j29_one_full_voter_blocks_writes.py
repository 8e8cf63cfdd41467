"""J29 (L7, X11): one voter's full disk stops the shard's writes, though a majority has space.

--control leaves that voter 1 GiB. Needs unshare.
"""

import time

from core_support import SmallDisks, enter_mount_namespace, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with (
        Cluster(3, memory="3gb", cores=3) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 2048) as disks,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        cluster.wait_for_green()
        disks.set_usable_space(cluster.nodes[2], 1024 if CONTROL else 100)
        time.sleep(30)
        status, response = try_request(url, "PUT", "/listings/_doc/L2", {})
        if status != 201:
            return (
                f"30 s after one disk filled, a write gets {status} {response['error'].get('type')}"
            )


enter_mount_namespace()
run_reproduction(main)
