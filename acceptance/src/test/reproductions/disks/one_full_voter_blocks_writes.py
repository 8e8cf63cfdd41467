"""J29 (L7, X11): one voter's full disk stops the shard's writes, though a majority has space.

--control leaves that voter 1 GiB. Needs unshare.
"""

import time

from core_support import SmallDisks, enter_mount_namespace, generate_text, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main(backlog_mib=0):
    with (
        Cluster(3, memory="3gb", cores=3) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 2048) as disks,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        cluster.wait_for_green()
        if backlog_mib:
            send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
            send_checked(url, "PUT", "/listings/_mapping", {"dynamic": False})
        for _ in range(backlog_mib):
            send_checked(url, "PUT", "/listings/_doc/L2", {"text": generate_text(1 << 20)})
            send_checked(url, "DELETE", "/listings/_doc/L2")
        disks.set_usable_space(cluster.nodes[2], 1024 if CONTROL else 100)
        time.sleep(30)
        status, response = try_request(url, "PUT", "/listings/_doc/L2", {})
        if status != 201:
            return (
                f"30 s after one disk filled, a write gets {status} {response['error'].get('type')}"
            )


if __name__ == "__main__":
    enter_mount_namespace()
    run_reproduction(main)
