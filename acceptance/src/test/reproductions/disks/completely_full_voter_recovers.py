"""A voter whose disk fills completely while the majority writes on must recover (L7, L10, R15).

New documents fill the tmpfs of one node. Health must name the node, and writes must continue. The
disk is then enlarged. With --delete, deleting the index must first free space. Needs unshare.
"""

import shutil
import sys
import time

from core_support import (
    MIB,
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    get_usable_mib,
    load_documents,
    log_progress,
    try_request,
)

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked, wait_until

LOAD_MIB = 600


def main():
    with (
        Cluster(3, memory="3gb", cores=3) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url, node = cluster.urls[0], cluster.nodes[2]
        for index in ("archive", "listings"):
            definition = {"settings": {"number_of_shards": 3}, "mappings": {"dynamic": False}}
            send_checked(url, "PUT", f"/{index}", definition)
        cluster.wait_for_green()
        if not CONTROL:
            disks.set_usable_space(node, 40)
            time.sleep(5)
            if get_health(url)[0] != "yellow":
                return f"health is {get_health(url)} although a voter's disk is nearly full"
        for number in range(LOAD_MIB // 2):
            documents = [(f"A{number}-{each}", {"t": generate_text(1 << 17)}) for each in range(16)]
            load_documents(url, "archive", documents)
        free_mib = shutil.disk_usage(node["data_directory"]).free // MIB
        log_progress(f"{free_mib} MiB are free; health: {get_health(url)}")
        for each_url in cluster.urls:
            for method, path, body in [
                ("PUT", "/listings/_doc/L1?refresh=true", {}),
                ("GET", "/listings/_doc/L1", None),
                ("POST", "/listings/_search", {}),
                ("PUT", "/listings/_mapping", {"properties": {each_url[-5:]: {"type": "long"}}}),
            ]:
                status, response = try_request(each_url, method, path, body)
                if status not in (200, 201):
                    return f"{method} {each_url}{path} gets {status}: {response}"
        if "--delete" in sys.argv:
            send_checked(url, "DELETE", "/archive")
            try:
                wait_until(lambda: get_usable_mib(node) > 0, 180, "usable space")
            except TimeoutError:
                return f"the deletion of the index frees no space; health is {get_health(url)}"
        disks.resize_disk(node, 4096)
        try:
            wait_until(lambda: get_health(url)[0] == "green", 180, "green health")
        except TimeoutError:
            return f"health stays {get_health(url)}; the node is running: {is_running(node)}"
        log_progress("health is green")
        return None


enter_mount_namespace()
run_reproduction(main)
