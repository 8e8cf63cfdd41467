"""history_check.py with low disks during placement changes, and a follower beyond its quota.

history_with_low_disks.py --nodes 4 --shards 8 --faults all_low_disks,full_follower,kill
"""

import contextlib
import subprocess
import time

import history_check
from core_support import SmallDisks, enter_mount_namespace
from history_faults import FaultInjector
from history_with_resource_faults import DISK_MIB, create_cluster

from cluster import NETWORK_ERRORS, run_reproduction


class LowDiskInjector(FaultInjector):
    def set_usable_space(self, node: dict, usable_mib: int) -> None:
        with contextlib.suppress(subprocess.CalledProcessError, *NETWORK_ERRORS):
            SmallDisks.set_usable_space(node, usable_mib)
            print(time.strftime("%T"), node["name"], "usable MiB:", usable_mib, flush=True)

    def inject_all_low_disks(self, _: int) -> dict:
        for node in self.cluster.nodes:
            self.set_usable_space(node, self.rng.choice([100, 200, 400, 400]))
        for _ in range(2):
            self.inject_fault(["replica_count", "single_replica", "drain"])
            time.sleep(self.rng.uniform(0, 2))
            self.inject_fault(["kill", "pause", "partition", "flapping"])
        for node in self.cluster.nodes:
            SmallDisks.resize_disk(node, DISK_MIB)
        time.sleep(5)
        return {"nodes": list(self.indices)}

    def inject_full_follower(self, index: int) -> dict:
        self.set_usable_space(self.cluster.nodes[index], -60)
        time.sleep(15)
        self.inject_fault(["kill", "reboot", "pause", "partition"])
        SmallDisks.resize_disk(self.cluster.nodes[index], DISK_MIB)
        return {"nodes": [index]}


if __name__ == "__main__":
    enter_mount_namespace()
    history_check.FaultInjector, history_check.FaultCluster = LowDiskInjector, create_cluster
    run_reproduction(history_check.main)
