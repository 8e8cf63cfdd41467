"""A slow node must lead nothing after 5 s, and health must name it, for as long as it is slow.

FAULT is sync (fsyncs of 250 ms, the default), pause (stopped for two thirds of the time) or cpu
(one core, shared with busy processes). --control impairs nothing. CEDARLINE selects the executable.
Needs cc.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from core_support import FaultInjector, get_health

from cluster import CONTROL, Cluster, run_reproduction, send_checked

FAULT = "none" if CONTROL else os.environ.get("FAULT", "sync")
FAULT_SECONDS = 40
HANDOVER_SECONDS = 5
WRITER_COUNT = 8


def impair_node(node: dict, injector: FaultInjector, stopping: threading.Event) -> None:
    if FAULT == "sync":
        injector.set_rule(FaultInjector.SYNC, FaultInjector.DELAY, node["data_directory"], 250)
    while FAULT == "pause" and not stopping.wait(0.033):
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(0.067)
        os.kill(node["pid"], signal.SIGCONT)
    if FAULT == "cpu":
        rivals = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(4)]
        try:
            threads = [int(name) for name in os.listdir(f"/proc/{node['pid']}/task")]
            for thread in threads + [rival.pid for rival in rivals]:
                os.sched_setaffinity(thread, {max(os.sched_getaffinity(0))})
            stopping.wait()
        finally:
            for rival in rivals:
                rival.kill()


def write_documents(url: str, writer: int, stopping: threading.Event, samples: list) -> None:
    while not stopping.wait(0.01):
        start_time = time.monotonic()
        send_checked(url, "PUT", f"/listings/_doc/{writer}-{len(samples)}", {"price": 1})
        samples.append((start_time, time.monotonic() - start_time))


def count_leaderships(url: str, node: dict) -> int:
    rows = send_checked(url, "GET", "/_cat/shards?format=json")
    return sum(row["prirep"] == "p" and row["node"] == node["name"] for row in rows)


def describe_latencies(samples: list, start_time: float, end_time: float) -> str:
    millis = sorted(1000 * seconds for at, seconds in samples if start_time <= at < end_time)
    return f"p50 {millis[len(millis) // 2]:.0f} ms, p99 {millis[len(millis) * 99 // 100]:.0f} ms"


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=6, executable=executable) as cluster:
        url, node = cluster.urls[0], cluster.nodes[2]
        injector = FaultInjector(cluster, node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        stopping, samples, last_leading_seconds = threading.Event(), [], 0.0
        with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
            try:
                tasks = [
                    executor.submit(write_documents, url, writer, stopping, samples)
                    for writer in range(WRITER_COUNT)
                ]
                time.sleep(20)
                start_time = time.monotonic()
                tasks.append(executor.submit(impair_node, node, injector, stopping))
                while (elapsed_seconds := time.monotonic() - start_time) < FAULT_SECONDS:
                    if count_leaderships(url, node):
                        last_leading_seconds = elapsed_seconds
                    time.sleep(0.2)
                problems = get_health(url)[1]
            finally:
                stopping.set()
        for task in tasks:
            task.result()
        summary = (
            f"{FAULT}: n2 led until {last_leading_seconds:.1f} s;"
            f" before: {describe_latencies(samples, start_time - 10, start_time)};"
            f" after: {describe_latencies(samples, start_time + HANDOVER_SECONDS, float('inf'))};"
            f" problems: {problems}"
        )
        print(summary)
        is_handled = last_leading_seconds < HANDOVER_SECONDS and "[n2] is slow" in str(problems)
        return None if (not problems if CONTROL else is_handled) else summary


run_reproduction(main)
