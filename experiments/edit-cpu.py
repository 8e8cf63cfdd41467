#!/usr/bin/env python3
"""Runs `cedarline bench` on a local cluster, and prints each phase's CPU time by thread, on Linux.

Usage: edit-cpu.py [--server OTHER/bin/cedarline] [OPTION...] SCENARIO [BENCH OPTION...]

The nodes are those of --server. The driver is this checkout's, and checks all answers and feeds.
Figures are microseconds per edit over all nodes, and include any searches of the phase. Threads
that exit, such as those of merges, count as `other`. The total leaves out the JIT compiler.
"""

import argparse
import importlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

search_cpu = importlib.import_module("search-cpu")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--server", default="bin/cedarline")
    parser.add_argument("--memory", default="9gb", help="of all nodes together")
    parser.add_argument("--cores", default="24", help="that all nodes size their pools for")
    parser.add_argument("--jvm-option", action="append", default=[])
    return parser.parse_known_args()


def print_phase(phase: dict[str, Any], samples: list[tuple[float, dict[str, float]]]) -> None:
    start_time = phase["start_epoch_millis"] / 1000 - time.time() + time.monotonic()
    cores = search_cpu.compute_cores(samples, start_time, start_time + phase["seconds"])
    edit_rate = phase["edit_count"] / phase["seconds"]
    compiler_cores = cores.pop(search_cpu.COMPILER)
    total_cores = cores.pop(search_cpu.PROCESS) - compiler_cores
    cores["other"] = total_cores - sum(cores.values())
    groups = [
        f"{name} {1e6 * group_cores / edit_rate:.0f}"
        for name, group_cores in sorted(cores.items(), key=lambda group: -group[1])
        if group_cores > total_cores / 100
    ]
    print(
        f"{phase['name']}: {edit_rate:.0f} edits/s, {1e6 * total_cores / edit_rate:.0f} micros"
        f" ({', '.join(groups)}), compiler {compiler_cores:.2f} cores"
    )


def main() -> int:
    options, bench_options = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        cluster_file = Path(directory, "cluster.json")
        report_file = Path(directory, "report.json")
        jvm_options = ["-XX:-UseDynamicNumberOfCompilerThreads", *options.jvm_option]
        cluster_command = [options.server, "cluster", "up", f"--data={directory}"]
        cluster_command += [f"--memory={options.memory}", f"--cores={options.cores}"]
        cluster_command += [f"--base-port={os.environ.get('BASE_PORT', '9200')}"]
        cluster_command += [f"--jvm-option={option}" for option in jvm_options]
        samples = []
        with subprocess.Popen(cluster_command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                pids = search_cpu.wait_for_node_pids(cluster, cluster_file)
                description = json.loads(cluster_file.read_text())
                command = [str(search_cpu.DRIVER), "bench", *bench_options, f"--json={report_file}"]
                command += ["--url=" + ",".join(node["url"] for node in description["nodes"])]
                command += ["--queue-url=" + description["queue"]["url"]]
                with subprocess.Popen(command, stdout=sys.stderr) as bench:
                    while bench.poll() is None:
                        samples.append(search_cpu.sample_thread_groups(pids))
                        time.sleep(0.5)
            finally:
                cluster.terminate()
                cluster.communicate()
        if bench.returncode in (0, 3):
            for phase in json.loads(report_file.read_text())["measured"]["phases"]:
                if phase["edit_count"] > 0:
                    print_phase(phase, samples)
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
