#!/usr/bin/env python3
"""Measures the control plane of a running cluster without security. Pass the URLs of all nodes.

create: creates empty indices with --shards shards in all, and keeps them.
idle: measures the CPU time of each node, health requests, and the creation of small indices.
failover: changes a setting continuously, and prints the longest time between two acknowledged
changes. Kill the metadata leader meanwhile, or pass --kill-command.
"""

import argparse
import itertools
import json
import re
import statistics
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Thread

MAX_SHARDS_PER_INDEX = 1024
INDEX_PREFIX = "control-plane-"


def send_request(url: str, method: str = "GET", body: object = None) -> str:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request, timeout=330) as response:
        return str(response.read().decode())


def print_distribution(label: str, values: list[float]) -> None:
    median = statistics.median(values)
    print(f"{label}: min {min(values):.3f}, median {median:.3f}, max {max(values):.3f}", flush=True)


def create_index(url: str, name: str, shard_count: int) -> None:
    start_time = time.monotonic()
    send_request(f"{url}/{name}", "PUT", {"settings": {"number_of_shards": shard_count}})
    created_seconds = time.monotonic() - start_time
    send_request(f"{url}/{name}/_doc/1?refresh=true", "PUT", {})
    written_seconds = time.monotonic() - start_time
    send_request(f"{url}/_cluster/health/{name}?wait_for_status=green&timeout=300s")
    print(
        f"{shard_count} shards: acknowledged after {created_seconds:.2f} s, written after"
        f" {written_seconds:.2f} s, green after {time.monotonic() - start_time:.2f} s",
        flush=True,
    )


def create_indices(options: argparse.Namespace) -> None:
    condition = f"wait_for_nodes={len(options.urls)}&wait_for_status=green&timeout=300s"
    send_request(f"{options.urls[-1]}/_cluster/health?{condition}")
    for offset in range(0, options.shards, MAX_SHARDS_PER_INDEX):
        shard_count = min(MAX_SHARDS_PER_INDEX, options.shards - offset)
        create_index(options.urls[-1], f"{INDEX_PREFIX}{offset}", shard_count)


def sample_cpu_seconds(url: str) -> tuple[float, float]:
    match = re.search(
        r"^process_cpu_seconds_total (\S+)", send_request(f"{url}/_metrics"), re.MULTILINE
    )
    if match is None:
        raise SystemExit(f"{url}/_metrics lacks process_cpu_seconds_total")
    return time.monotonic(), float(match[1])


def find_metadata_leader(url: str) -> str:
    nodes = json.loads(send_request(f"{url}/_cat/nodes?format=json&h=name,cluster_manager"))
    return str(next(node["name"] for node in nodes if node["cluster_manager"] == "*"))


def get_node_name(url: str) -> str:
    return str(json.loads(send_request(url))["name"])


def time_health_millis(url: str) -> float:
    time.sleep(0.1)
    start_time = time.monotonic()
    send_request(f"{url}/_cluster/health")
    return 1000 * (time.monotonic() - start_time)


def measure_idle_cluster(options: argparse.Namespace) -> None:
    urls = options.urls
    leader = find_metadata_leader(urls[-1])
    with ThreadPoolExecutor(16) as pool:
        names = list(pool.map(get_node_name, urls))
        list(pool.map(sample_cpu_seconds, urls))  # The first request loads classes.
        before = list(pool.map(sample_cpu_seconds, urls))
        time.sleep(options.seconds)
        after = list(pool.map(sample_cpu_seconds, urls))
    cores = [(b[1] - a[1]) / (b[0] - a[0]) for a, b in zip(before, after, strict=True)]
    print_distribution("idle cores of a node, with the JIT compiler", cores)
    print(f"idle cores of the metadata leader {leader}: {cores[names.index(leader)]:.3f}")
    for label in ("first", "second", "third"):
        print_distribution(f"{label} health request, ms", list(map(time_health_millis, urls[-20:])))
    print("health:", json.loads(send_request(f"{urls[-1]}/_cluster/health"))["status"])
    for number in range(3):
        create_index(urls[-1], f"{INDEX_PREFIX}small-{number}", 64)
    for number in range(3):
        send_request(f"{urls[-1]}/{INDEX_PREFIX}small-{number}", "DELETE")


def time_reads(index_url: str, seconds: int) -> None:
    """Reading the mappings waits for a metadata leader once the node's lease of 2 s has ended."""
    times = [time.monotonic()]
    while time.monotonic() < times[0] + seconds:
        with suppress(OSError):
            send_request(f"{index_url}/_mapping")
            times.append(time.monotonic())
        time.sleep(0.1)
    print_gaps("reads", times)


def print_gaps(label: str, times: list[float]) -> None:
    gaps = [end - start for start, end in itertools.pairwise([*times, time.monotonic()])]
    print_distribution(f"seconds between {label}, with a delay of 0.1", gaps)


def measure_failover(options: argparse.Namespace) -> None:
    leader = find_metadata_leader(options.urls[-1])
    url = next(url for url in reversed(options.urls) if get_node_name(url) != leader)
    index_url = f"{url}/{INDEX_PREFIX}failover"
    send_request(index_url, "PUT")
    print(f"the metadata leader is {leader}", flush=True)
    Thread(target=time_reads, args=(index_url, options.seconds)).start()
    times = [time.monotonic()]
    if options.kill_command:
        subprocess.run(options.kill_command.replace("{}", leader), shell=True, check=True)
    while time.monotonic() < times[0] + options.seconds:
        with suppress(OSError):
            send_request(f"{index_url}/_settings", "PUT", {"max_result_window": len(times)})
            times.append(time.monotonic())
        time.sleep(0.1)
    print_gaps("acknowledged changes", times)
    print(f"the metadata leader is {find_metadata_leader(url)}")
    send_request(index_url, "DELETE")


def main() -> None:
    steps = {"create": create_indices, "idle": measure_idle_cluster, "failover": measure_failover}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=steps)
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--seconds", type=int, default=30, help="of idle and failover")
    parser.add_argument("--kill-command", help="a shell command; {} becomes the leader's name")
    options = parser.parse_args()
    steps[options.step](options)


if __name__ == "__main__":
    main()
