"""After outage-timeout, replicas are rebuilt only if the other nodes have the disk space (R19).

Five data nodes in three zones each have a small file system with under 1 GiB of usable space. Zone
a stops for longer than outage-timeout. The free space of a search-only node, which can hold no
voter, is counted, so the rebuild starts and health names no missing space. --control has no search
node. The script needs `unshare`.
"""

import subprocess
import time

from core_support import enter_mount_namespace
from operations_support import Deployment, call_checked, get_health, wait_for_green, write_documents
from placement_support import list_replicas, start_cluster, sum_metric

from cluster import CONTROL, run_reproduction

DATA_NODE_NAMES = ["b1", "c1", "a1", "a2", "b2"]
TIMEOUTS = ["--dead-node-timeout", "5s", "--outage-timeout", "10s"]


def count_voters_outside_zone_a(url):
    return sum(
        row["prirep"] != "s" and (row["node"] or "a")[0] != "a"
        for row in list_replicas(url, "listings")
    )


def run_outage(deployment):
    options_by_name = {name: ["--zone", name[0]] for name in DATA_NODE_NAMES}
    if not CONTROL:
        options_by_name["s1"] = ["--zone", "c", "--roles", "search"]
    nodes = start_cluster(deployment, options_by_name, TIMEOUTS)
    url = nodes["b1"].url
    call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 2}})
    write_documents(url, "listings", ((f"L{number}", {"price": number}) for number in range(2000)))
    wait_for_green(list(nodes.values()))
    usable_mib = {
        name: int(sum_metric([node], "cedarline_disk_usable_bytes")) >> 20
        for name, node in nodes.items()
    }
    print(f"usable MiB: {usable_mib}")
    voter_count = count_voters_outside_zone_a(url)
    nodes["a1"].kill()
    nodes["a2"].kill()
    deadline, shortages = time.monotonic() + 35, set()
    while time.monotonic() < deadline and not shortages:
        time.sleep(1)
        problems = get_health(nodes["b1"]).get("problems", [])
        shortages.update(each for each in problems if "of disk space" in each)
        if rebuilt_count := count_voters_outside_zone_a(url) - voter_count:
            return (
                f"{rebuilt_count} voters were rebuilt although the usable MiB are {usable_mib}, and"
                f" health named no missing space: {problems}"
            )
    if not shortages:
        raise RuntimeError(f"neither a rebuild nor a shortage after 35 s: {problems}")
    print(shortages)
    return None


def main():
    enter_mount_namespace()
    with Deployment() as deployment:
        directories = [deployment.directory / name for name in DATA_NODE_NAMES]
        for directory in directories:
            directory.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory], check=True
            )
        try:
            return run_outage(deployment)
        finally:
            for directory in directories:
                subprocess.run(["umount", "--lazy", directory], check=True)


run_reproduction(main)
