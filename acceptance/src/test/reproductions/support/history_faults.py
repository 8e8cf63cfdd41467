"""Injects randomly chosen faults, often just after a task starts. A reboot, wipe or rollback
happens only while the cluster is green.
"""

import itertools
import random
import signal
import threading
import time

from history_load import INDICES, MAIN, get_time
from history_support import try_request

from cluster import wait_until

ORDINARY_FAULTS = [
    "kill",
    "kill_two",
    "kill_all",
    "reboot",
    "reboot_all",
    "terminate",
    "pause",
    "short_pauses",
    "partition",
    "one_way",
    "bridge",
    "flapping",
    "queue_kill",
    "queue_pause",
]
DISK_FAULTS = ["wipe", "old_disk"]
PLACEMENT_FAULTS = ["replica_count", "drain"]


class FaultInjector:
    def __init__(self, cluster, network, load):
        self.cluster, self.network, self.load = cluster, network, load
        self.rng = random.Random(f"{load.options.seed}/faults")
        self.indices = range(len(cluster.nodes))
        self.saved_disk = self.drained_node = None
        self.restart_lock = threading.Lock()

    def inject_fault(self, kinds):
        kind, start = self.rng.choice(kinds), get_time()
        details = getattr(self, f"inject_{kind}")(self.rng.choice(self.indices))
        if details is not None:
            self.load.record(
                "fault", **{"kind": kind, "start": start, "end": get_time(), **details}
            )

    def run_overlapping_faults(self, end):
        while get_time() < end and self.load.options.overlapping_faults:
            time.sleep(self.rng.uniform(1, 8))
            self.inject_fault(self.load.options.overlapping_faults.split(","))

    def run(self):
        end = get_time() + self.load.options.seconds
        overlapping = threading.Thread(target=self.run_overlapping_faults, args=(end,), daemon=True)
        overlapping.start()
        while get_time() < end:
            self.load.task_started.clear()
            if self.load.task_started.wait(self.rng.uniform(0.5, 5)):
                time.sleep(self.rng.uniform(0, 0.6))
            self.restart_exited_nodes()
            if self.load.options.faults:
                self.inject_fault(self.load.options.faults)
        overlapping.join()
        if self.drained_node:
            self.inject_drain(0)
        for node in self.cluster.nodes:
            self.cluster.set_clock_offset(node, 0)
        self.restart_exited_nodes()

    def restart_exited_nodes(self):
        """Does nothing while the other thread has killed a node on purpose."""
        if not self.restart_lock.acquire(blocking=False):
            return
        try:
            for node in self.cluster.nodes:
                if (exit_code := node["process"].poll()) is not None:
                    self.load.record(
                        "stall", text=f"node {node['name']} exited with code {exit_code}"
                    )
                    self.cluster.restart(node)
        finally:
            self.restart_lock.release()

    def wait_for_green(self, timeout_seconds):
        try:
            return wait_until(self.cluster.is_green, timeout_seconds, "green health")
        except TimeoutError:
            return False

    def restart_nodes(self, indices, action=lambda node: None):
        with self.restart_lock:
            nodes = [self.cluster.nodes[index] for index in indices]
            for node in nodes:
                node["process"].kill()
            for node in nodes:
                self.cluster.kill(node)
                action(node)
            start = get_time()
            time.sleep(self.rng.choice([0, 0.5, 2, 7] if len(nodes) == 1 else [0, 2]))
            details = {"nodes": list(indices), "start": start, "end": get_time()}
            if len(nodes) == len(self.indices) - 1:
                details["isolated"] = list(set(self.indices) - set(indices))
            for node in nodes:
                self.cluster.restart(node)
            time.sleep(self.rng.choice([1, 3]) if len(nodes) == 1 else 6)
            return details

    def inject_kill(self, index):
        return self.restart_nodes([index])

    def inject_long_outage(self, index):
        """Lasts until the peers have trimmed their logs, if index.feed.retention_bytes is small."""
        if self.rng.random() < 0.5:
            self.pause_member(self.cluster.nodes[index], 75)
            return {"nodes": [index]}
        start = get_time()
        return {
            **self.restart_nodes([index], lambda node: time.sleep(75)),
            "start": start,
            "kind": "kill_long_outage",
        }

    def inject_terminate(self, index):
        self.cluster.nodes[index]["process"].terminate()
        self.cluster.nodes[index]["process"].wait(90)
        return self.restart_nodes([index])

    def inject_kill_two(self, _):
        return self.restart_nodes(self.rng.sample(self.indices, 2))

    def inject_kill_all(self, _):
        return self.restart_nodes(self.indices)

    def inject_reboot(self, index):
        return (
            self.restart_nodes([index], self.cluster.delete_marker)
            if self.wait_for_green(15)
            else None
        )

    def inject_reboot_all(self, _):
        return (
            self.restart_nodes(self.indices, self.cluster.delete_marker)
            if self.wait_for_green(15)
            else None
        )

    def inject_wipe(self, index):
        return (
            self.restart_nodes([index], self.cluster.wipe_disk) if self.wait_for_green(15) else None
        )

    def inject_kill_loop(self, index):
        """Kills the node shortly after each start, while it replays its log or copies replicas."""
        node = self.cluster.nodes[index]
        for _ in range(3):
            wait_until(
                lambda: (
                    try_request(node["url"], "GET", "/")[0] > 0
                    or node["process"].poll() is not None
                ),
                120,
                "open HTTP port",
            )
            self.restart_exited_nodes()
            time.sleep(self.rng.choice([0.1, 1, 4]) + self.rng.random())
            self.cluster.kill(node)
            self.cluster.restart(node)
        return {"nodes": [index]}

    def inject_wipe_kill_loop(self, index):
        return self.inject_wipe(index) and self.inject_kill_loop(index)

    def inject_old_disk(self, index):
        if not self.saved_disk:

            def save_disk(node):
                self.saved_disk = index, self.cluster.save_disk(node)

            return {**self.restart_nodes([index], save_disk), "kind": "kill"}
        if self.wait_for_green(15):
            (index, copy), self.saved_disk = self.saved_disk, None
            return self.restart_nodes([index], lambda node: self.cluster.restore_disk(node, copy))

    def pause_member(self, member, seconds):
        self.cluster.send_signal(member, signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.send_signal(member, signal.SIGCONT)

    def inject_pause(self, index):
        self.pause_member(self.cluster.nodes[index], self.rng.choice([1, 3, 7]))
        return {"nodes": [index]}

    def inject_short_pauses(self, _):
        for _ in range(8):
            self.pause_member(self.rng.choice(self.cluster.nodes), self.rng.uniform(0.3, 0.8))
        return {}

    def choose_link_state(self):
        return self.rng.choice([self.network.BUFFERING, self.network.RESETTING])

    def hold_links(self, **details):
        time.sleep(0.1)
        start = get_time()
        time.sleep(self.rng.choice([1, 3, 8]))
        end = get_time()
        self.network.open_links()
        return {**details, "start": start, "end": end}

    def inject_partition(self, _):
        minority = self.rng.sample(self.indices, self.rng.randint(1, len(self.indices) // 2))
        self.network.isolate_nodes(minority, self.choose_link_state())
        return self.hold_links(nodes=minority, isolated=minority if len(minority) == 1 else [])

    def inject_one_way(self, index):
        is_outbound = self.rng.random() < 0.5
        for other in set(self.indices) - {index}:
            self.network.set_link(
                *((index, other) if is_outbound else (other, index)), self.network.BUFFERING
            )
        return self.hold_links(nodes=[index], isolated=[index], is_outbound=is_outbound)

    def inject_bridge(self, _):
        pairs = self.rng.sample(
            list(itertools.combinations(self.indices, 2)), 1 if len(self.indices) == 3 else 4
        )
        self.network.set_links(pairs, self.choose_link_state())
        return self.hold_links(pairs=pairs)

    def inject_flapping(self, _):
        for _ in range(10):
            for sender, receiver in itertools.permutations(self.indices, 2):
                self.network.set_link(
                    sender,
                    receiver,
                    self.choose_link_state() if self.rng.random() < 0.3 else self.network.OPEN,
                )
            time.sleep(self.rng.uniform(0.1, 0.9))
        self.network.open_links()
        return {}

    def inject_queue_kill(self, _):
        self.cluster.kill(self.cluster.queue)
        time.sleep(self.rng.uniform(0, 2))
        self.cluster.restart(self.cluster.queue)
        return {}

    def inject_queue_pause(self, _):
        self.pause_member(self.cluster.queue, 2)
        return {}

    def inject_clock(self, index):
        seconds = self.rng.choice([-300, -30, -3, 0, 3, 30, 240])
        self.cluster.set_clock_offset(self.cluster.nodes[index], seconds)
        return {"nodes": [index], "offset": seconds}

    def set_replica_count(self, counts):
        index, count = self.rng.choice([MAIN] * 4 + INDICES), self.rng.choice(counts)
        result, _ = self.load.call(
            self.rng,
            "PUT",
            f"/{index}/_settings?timeout=2s",
            {"number_of_replicas": count},
            timeout=3,
        )
        return {"index": index, "count": count, "status": result["status"]}

    def inject_replica_count(self, _):
        return self.set_replica_count(range(1, len(self.indices) - bool(self.drained_node)))

    def inject_single_replica(self, _):
        """Do not combine with DISK_FAULTS: one voter has no minority to lose."""
        return self.set_replica_count([0, 2])

    def inject_drain(self, index):
        if self.drained_node:
            self.load.call_until_acknowledged(
                self.rng, "DELETE", f"/_nodes/{self.drained_node}/_drain"
            )
            self.drained_node = None
            return {"kind": "drain_cancel"}
        self.drained_node = f"n{index}"
        result, _ = self.load.call(self.rng, "POST", f"/_nodes/n{index}/_drain", timeout=5)
        return {"nodes": [index]} if result["status"] == 200 else None
