#!/usr/bin/env python3
"""Measures search groups on pinned local processes, with `cedarline bench` as the driver.

scaling: the saturated search rate and the edit p99 with all groups, half of them, and so on.
outage: kills all search nodes under load, and starts them again with empty disks.
join: adds one group of empty nodes under load.

Run it in a checkout. Other options, such as --workload, go to `cedarline bench`.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

DATA_NODE_COUNT = 3
TIMEOUT_SECONDS = 600
BASE_PORT = int(os.environ.get("BASE_PORT", "9200"))
QUEUE_PORT = BASE_PORT + 99
QUIET_END = re.compile(r"quiet \[#+\]")


def get_url(node: int) -> str:
    return f"http://127.0.0.1:{BASE_PORT + node}"


def send_request(node: int, method: str, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(get_url(node) + path, data, headers, method=method)
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.load(response)


def wait_for_success(node: int, path: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            send_request(node, "GET", path)
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def set_group_count(count: int) -> None:
    for index in send_request(0, "GET", "/_cat/indices?format=json"):
        send_request(0, "PUT", f"/{index['index']}/_settings", {"number_of_search_replicas": count})


class Cluster:
    def __init__(self, options: argparse.Namespace, bench_options: list[str], stack: ExitStack):
        self.options = options
        self.bench_options = bench_options
        self.stack = stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.runtime_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.search_cores = sorted(os.sched_getaffinity(0))
        self.driver_cores = [self.search_cores.pop() for _ in range(options.driver_cores)]
        self.data_cores = [self.search_cores.pop() for _ in range(options.data_cores)]
        if len(self.search_cores) < options.groups * options.group_size * options.search_cores:
            raise SystemExit(f"only {len(self.search_cores)} cores are left for search nodes")

    def create_command(self, cores: list[int], *arguments: str) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, cores)), self.options.server, *arguments]

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [*command, f"--data={self.directory / name}"],
                env=os.environ | {"CEDARLINE_JAVA_OPTS": f"-Xmx{self.options.heap}"},
                stdout=log,
                stderr=log,
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_node(self, node: int, cores: list[int], *arguments: str) -> None:
        seeds = ",".join(f"n{i}=127.0.0.1:{BASE_PORT + 100 + i}" for i in range(DATA_NODE_COUNT))
        command = self.create_command(cores, "node", "start", f"--name=n{node}", *arguments)
        command += [f"--port={BASE_PORT + node}", f"--seeds={seeds}"]
        command += [f"--runtime-directory={self.runtime_directory}"]
        self.processes[node] = self.start_process(f"n{node}", command)

    def load_index(self) -> None:
        queue_command = self.create_command(self.driver_cores, "queue", f"--port={QUEUE_PORT}")
        self.start_process("queue", queue_command)
        for node in range(DATA_NODE_COUNT):
            self.start_node(node, self.data_cores, "--roles=cluster_manager,data")
        for node in range(DATA_NODE_COUNT):
            wait_for_success(node, "/")
        bootstrap_command = [self.options.server, "cluster", "bootstrap", f"--url={get_url(0)}"]
        subprocess.run(bootstrap_command, check=True, stdout=subprocess.DEVNULL)
        self.pin_data_nodes(self.data_cores + self.search_cores)
        self.run_bench(range(DATA_NODE_COUNT), ["slice", "--rounds=0", "--checked-searches=1"])
        self.pin_data_nodes(self.data_cores)

    def pin_data_nodes(self, cores: list[int]) -> None:
        for node in range(DATA_NODE_COUNT):
            command = ["taskset", "-apc", ",".join(map(str, cores)), str(self.processes[node].pid)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def list_search_nodes(self, first_group: int, end_group: int) -> range:
        size = self.options.group_size
        return range(DATA_NODE_COUNT + first_group * size, DATA_NODE_COUNT + end_group * size)

    def start_groups(self, first_group: int, end_group: int) -> None:
        start_time = time.monotonic()
        nodes = self.list_search_nodes(first_group, end_group)
        uuid = send_request(0, "GET", "/")["cluster_uuid"]
        for node in nodes:
            offset = (node - DATA_NODE_COUNT) * self.options.search_cores
            cores = self.search_cores[offset : offset + self.options.search_cores]
            self.start_node(node, cores, "--roles=search", f"--cluster-uuid={uuid}")
        wait_for_success(0, f"/_cluster/health?wait_for_nodes={nodes.stop}")
        set_group_count(end_group)
        wait_for_success(0, "/_cluster/health?wait_for_status=green")
        seconds = time.monotonic() - start_time
        print(f"{len(nodes)} empty search nodes: green after {seconds:.0f} s", flush=True)

    def destroy_groups(self, first_group: int) -> None:
        for node in self.list_search_nodes(first_group, self.options.groups):
            if process := self.processes.pop(node, None):
                process.kill()
                process.wait()
                shutil.move(self.directory / f"n{node}", tempfile.mkdtemp(dir=self.directory))

    def remove_groups(self, first_group: int) -> None:
        set_group_count(first_group)
        for node in self.list_search_nodes(first_group, self.options.groups):
            send_request(0, "POST", f"/_nodes/n{node}/_drain")
        self.destroy_groups(first_group)

    def run_bench(
        self, nodes: range, arguments: list[str], events: Iterator[None] | None = None
    ) -> None:
        """Prints each measured phase, and advances `events` after each quiet one."""
        report_file = self.directory / "report.json"
        command = self.create_command(self.driver_cores, "bench", *arguments, *self.bench_options)
        command += ["--url=" + ",".join(map(get_url, nodes)), f"--json={report_file}"]
        command += [f"--queue-url=http://127.0.0.1:{QUEUE_PORT}", "--bulk-size=1"]
        command += [f"--state={self.directory / 'state'}", f"--listings={self.options.listings}"]
        command += [f"--driver-threads={max(1, len(self.driver_cores) - 2)}"]
        command += ["--pid=" + ",".join(str(node.pid) for node in self.processes.values())]
        lines: list[str] = []
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as bench:
            for line in bench.stdout or []:
                if events and QUIET_END.match(line) and not QUIET_END.match(lines[-1]):
                    next(events, None)
                lines.append(line)
        if bench.returncode not in (0, 3):
            raise SystemExit("".join(lines))
        for phase in json.loads(report_file.read_text())["measured"]["phases"]:
            print_phase(phase)


def print_phase(phase: dict[str, Any]) -> None:
    latencies = {latency["name"]: latency for latency in phase["latencies"]}
    edits = latencies["acknowledgement"]
    search_p99 = latencies.get("all searches", {}).get("p99_millis", 0)
    print(
        f"  {phase['name']}: {phase['search_count'] / phase['seconds']:.0f} searches/s,"
        f" p99 {search_p99:.0f} ms, {phase['failure_count']} failed;"
        f" edit p99 {edits['p99_millis']:.1f} ms, max {edits['max_millis']:.0f};"
        f" cores: nodes {(phase.get('server_cpu_seconds') or 0) / phase['seconds']:.1f},"
        f" driver {(phase.get('driver_cpu_seconds') or 0) / phase['seconds']:.1f}",
        *(example[:100] for example in phase["failure_examples"][:1]),
        flush=True,
    )


def measure_scaling(cluster: Cluster) -> None:
    options = cluster.options
    cluster.start_groups(0, options.groups)
    group_count, warmup_seconds = options.groups, options.warmup
    while group_count > 0:
        print(f"{group_count} groups", flush=True)
        cluster.remove_groups(group_count)
        nodes = cluster.list_search_nodes(0, group_count)
        arguments = ["slice", f"--warmup={warmup_seconds}s", f"--duration={options.duration}s"]
        arguments += [f"--concurrency={12 * options.search_cores * len(nodes)}"]
        cluster.run_bench(nodes, [*arguments, "--checked-searches=100"])
        group_count, warmup_seconds = group_count // 2, 6


def run_steady_load(cluster: Cluster, events: Iterator[None]) -> None:
    """The data nodes coordinate, so that no request goes to a killed node."""
    options = cluster.options
    arguments = ["steady", f"--warmup={options.warmup}s", f"--duration={options.duration}s"]
    arguments += [f"--rounds={options.phases}", "--checked-searches=100"]
    cluster.run_bench(range(DATA_NODE_COUNT), arguments, events)


def measure_outage(cluster: Cluster) -> None:
    def generate_events() -> Iterator[None]:
        cluster.destroy_groups(0)
        yield
        cluster.start_groups(0, cluster.options.groups)

    cluster.start_groups(0, cluster.options.groups)
    run_steady_load(cluster, generate_events())


def measure_join(cluster: Cluster) -> None:
    def generate_events() -> Iterator[None]:
        cluster.start_groups(cluster.options.groups - 1, cluster.options.groups)
        yield

    cluster.start_groups(0, cluster.options.groups - 1)
    run_steady_load(cluster, generate_events())


SCENARIOS: dict[str, Callable[[Cluster], None]] = {
    "scaling": measure_scaling,
    "outage": measure_outage,
    "join": measure_join,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--server", default="bin/cedarline")
    parser.add_argument("--listings", type=int, default=1_000_000)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--group-size", type=int, default=1, help="nodes in a group")
    parser.add_argument("--search-cores", type=int, default=4, help="of each search node")
    parser.add_argument("--data-cores", type=int, default=8, help="that the data nodes share")
    parser.add_argument("--driver-cores", type=int, default=8, help="of the driver and the queue")
    parser.add_argument("--heap", default="6g", help="of each process")
    parser.add_argument("--warmup", type=int, default=60, help="in seconds")
    parser.add_argument("--duration", type=int, default=10, help="of each phase, in seconds")
    parser.add_argument("--phases", type=int, default=6, help="of outage and join")
    options, bench_options = parser.parse_known_args()
    with ExitStack() as stack:
        cluster = Cluster(options, bench_options, stack)
        cluster.load_index()
        SCENARIOS[options.scenario](cluster)


if __name__ == "__main__":
    main()
