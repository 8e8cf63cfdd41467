#!/usr/bin/env python3
"""Runs `cedarline bench peak` on nodes with their own cores, and prints where their time goes.

Usage: time-breakdown.py [--server OTHER/bin/cedarline] [OPTION...] [BENCH OPTION...]

It needs Linux and `taskset`. The driver and the queue get the cores that the nodes leave.
journal/where-the-time-goes.md explains the figures.
"""

import argparse
import importlib
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

search_cpu = importlib.import_module("search-cpu")

Counters = dict[str, float]

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
THREAD_GROUPS = {
    "jit": r"C[12] Compiler",
    "gc": r"G1 |GC Thread|VM Thread",
    "query": r"SEARCH",
    "coordination": r"search|routing|READ",
    "network": r"transport|http|sink-client",
    "indexing": r"INDEXING|ANALYSIS",
    "merges": r"Lucene Merge",
    "store": r"STORE|PREFETCH|rocksdb|checkpoint",
    "log": r"LOG|log-timer|replication|feed",
}
DISK_GROUPS = ("indexing", "merges", "store", "log")
METRICS = {
    "gc_pause": "jvm_gc_collection_seconds_sum",
    "log_sync": "cedarline_log_sync_seconds_total",
    "log_sync_count": "cedarline_log_syncs_total",
    "indexing_wait": "cedarline_write_indexing_wait_seconds_total",
    "query_queue": "cedarline_search_query_queue_seconds_total",
    "query_count": "cedarline_search_queries_total",
}
LATENCIES = {
    "acknowledgement": "ack",
    "sink delivery": "sink",
    "searchability": "visible",
    "all searches": "search",
}


@dataclass(frozen=True)
class Sample:
    epoch_seconds: float
    nodes: list[Counters]


class NodeSampler:
    """Reads one node's cumulative counters. A thread that has exited keeps its last values."""

    def __init__(self, url: str, pid: int, cores: list[int]) -> None:
        self.url, self.pid, self.cores = url, pid, cores
        self.threads: dict[str, Counters] = {}

    def read_counters(self) -> Counters:
        counters: Counters = defaultdict(float)
        for line in Path("/proc/stat").read_text().splitlines():
            name, *ticks = line.split()
            if name in (f"cpu{core}" for core in self.cores):
                for state, count in zip(CORE_STATES, ticks, strict=False):
                    counters[state] += int(count) / TICKS_PER_SECOND
        for directory in Path(f"/proc/{self.pid}/task").iterdir():
            try:
                self.threads[directory.name] = read_thread(directory)
            except OSError:
                continue  # The thread has exited.
        for thread in self.threads.values():
            for name, seconds in thread.items():
                counters[name] += seconds
        with urllib.request.urlopen(f"{self.url}/_metrics", timeout=60) as response:
            lines = response.read().decode().splitlines()
        for name, metric in METRICS.items():
            counters[name] = sum(
                float(line.split()[-1])
                for line in lines
                if line.startswith(metric) and "Concurrent" not in line
            )
        return counters


def read_thread(directory: Path) -> Counters:
    prefix, _, suffix = (directory / "stat").read_text().rpartition(") ")
    name = prefix.partition("(")[2]
    group = next((key for key, value in THREAD_GROUPS.items() if re.match(value, name)), "other")
    run_nanos, queue_nanos, _ = map(int, (directory / "schedstat").read_text().split())
    return {
        group: run_nanos / 1e9,
        f"{group}_kernel": int(suffix.split()[12]) / TICKS_PER_SECOND,
        "run_queue": queue_nanos / 1e9,
    }


def subtract_samples(samples: list[Sample], start: float, end: float) -> list[Counters]:
    """Returns each node's increase per second between two epoch times."""
    window = [sample for sample in samples if start <= sample.epoch_seconds <= end]
    seconds = window[-1].epoch_seconds - window[0].epoch_seconds
    return [
        defaultdict(float, {name: (last[name] - first.get(name, 0)) / seconds for name in last})
        for first, last in zip(window[0].nodes, window[-1].nodes, strict=True)
    ]


def compute_busy_share(node: Counters) -> float:
    total = sum(node[state] for state in CORE_STATES)
    return 1 - (node["idle"] + node["iowait"] + node["steal"]) / total


def format_quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[math.ceil(len(values) * q) - 1]:.0f}" for q in (0.5, 0.9, 1))


def print_breakdown(nodes: list[Counters]) -> None:
    total: Counters = defaultdict(float)
    for node in nodes:
        for name, value in node.items():
            total[name] += value
    core_count = sum(total[state] for state in CORE_STATES)
    sending = total["softirq"] + total["network_kernel"]
    disk = total["iowait"] + sum(total[f"{group}_kernel"] for group in DISK_GROUPS)
    shares = {
        "compute": core_count - sending - disk - total["idle"] - total["steal"],
        "send": sending,
        "disk": disk,
        "idle": total["idle"],
        "steal": total["steal"],
    }
    threads = {group: total[group] for group in (*THREAD_GROUPS, "other")}
    for cores_by_name in (shares, threads):
        percents = {name: round(100 * cores / core_count) for name, cores in cores_by_name.items()}
        print(" %", *(f"{name[:5]} {percent}" for name, percent in percents.items() if percent))
    busiest = max(nodes, key=compute_busy_share)
    excess = {group: busiest[group] - cores / len(nodes) for group, cores in threads.items()}
    print(
        f" busy% {format_quantiles([100 * compute_busy_share(node) for node in nodes])}"
        f" by {max(excess, key=lambda group: excess[group])};"
        f" runq {total['run_queue'] / len(nodes):.1f}"
        f" pause% {100 * total['gc_pause'] / len(nodes):.1f}"
        f" sync {1e3 * total['log_sync'] / total['log_sync_count']:.1f}ms"
        f" held {total['indexing_wait'] / len(nodes):.1f}"
        f" queue {1e3 * total['query_queue'] / max(total['query_count'], 1):.1f}ms"
    )


def print_load(samples: list[Sample], load_seconds: float) -> None:
    """The load starts with indexing. A node has finished at 99.9% of its indexing time."""
    indexing = [sum(node["indexing"] for node in sample.nodes) for sample in samples]
    start_index = next(i for i, seconds in enumerate(indexing) if seconds > indexing[0] + 1) - 1
    start = samples[start_index].epoch_seconds
    window = [s for s in samples[start_index:] if s.epoch_seconds <= start + load_seconds + 1]
    finish_seconds = [
        next(s for s in window if s.nodes[i]["indexing"] >= 0.999 * last["indexing"]).epoch_seconds
        - start
        for i, last in enumerate(window[-1].nodes)
    ]
    print(f"load {load_seconds:.0f}s, finished {format_quantiles(finish_seconds)}")
    ninetieth = sorted(finish_seconds)[math.ceil(0.9 * len(finish_seconds)) - 1]
    print_breakdown(subtract_samples(samples, start, start + ninetieth))


def print_phase(samples: list[Sample], phase: dict[str, Any]) -> None:
    print(
        f"{phase['name']}: {phase['edit_count'] / phase['seconds']:.0f} edits/s",
        f"{phase['search_count'] / phase['seconds']:.0f} searches/s",
        f"{phase['failure_count']} failed",
        *(
            f"{LATENCIES[row['name']]} {row['p50_millis']:.1f}/{row['p99_millis']:.0f}"
            for row in phase["latencies"]
            if row["name"] in LATENCIES
        ),
    )
    start = phase["start_epoch_millis"] / 1000
    print_breakdown(subtract_samples(samples, start, start + phase["seconds"]))


def pin_process(pid: int, cores: list[int]) -> None:
    command = ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def run_bench(
    description: dict[str, Any], cores_per_node: int, arguments: list[str]
) -> tuple[int, list[Sample]]:
    cores = sorted(os.sched_getaffinity(0))
    samplers = []
    for node in description["nodes"]:
        node_cores, cores = cores[:cores_per_node], cores[cores_per_node:]
        pin_process(node["pid"], node_cores)
        samplers.append(NodeSampler(node["url"], node["pid"], node_cores))
    pin_process(description["queue"]["pid"], cores)
    pin_process(os.getpid(), cores)
    command = [str(search_cpu.DRIVER), "bench", "peak", *arguments]
    command += ["--url=" + ",".join(sampler.url for sampler in samplers)]
    command += ["--queue-url=" + description["queue"]["url"]]
    samples = []
    with (
        subprocess.Popen(command, stdout=sys.stderr) as bench,
        ThreadPoolExecutor(len(samplers)) as executor,
    ):
        while bench.poll() is None:
            now = time.time()
            samples.append(Sample(now, list(executor.map(NodeSampler.read_counters, samplers))))
            time.sleep(max(0.0, now + 1 - time.time()))
    return bench.returncode, samples


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--server", default="bin/cedarline")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--memory", default="80gb", help="of all nodes together")
    options, bench_options = parser.parse_known_args()
    core_count = options.nodes * options.cores_per_node
    if core_count >= len(os.sched_getaffinity(0)):
        parser.error(f"the nodes' {core_count} cores leave none for the driver")
    with tempfile.TemporaryDirectory() as directory:
        cluster_file, report_file = Path(directory, "cluster.json"), Path(directory, "report.json")
        command = [options.server, "cluster", "up", f"--data={directory}"]
        command += [f"--nodes={options.nodes}", f"--memory={options.memory}"]
        command += [f"--cores={core_count}", f"--base-port={os.environ.get('BASE_PORT', '9200')}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                search_cpu.wait_for_node_pids(cluster, cluster_file)
                exit_code, samples = run_bench(
                    json.loads(cluster_file.read_text()),
                    options.cores_per_node,
                    [*bench_options, f"--json={report_file}"],
                )
            finally:
                cluster.terminate()
                cluster.communicate()
        if exit_code in (0, 3):
            measured = json.loads(report_file.read_text())["measured"]
            print_load(samples, measured["load_seconds"])
            for phase in measured["phases"]:
                print_phase(samples, phase)
            for figure in (
                "cpu_micros_per_search",
                "cpu_micros_per_edit",
                "search_cache_hit_percent",
            ):
                print(f"{figure}={statistics.median(measured['figures'][figure]):.0f}")
        return exit_code


if __name__ == "__main__":
    sys.exit(main())
