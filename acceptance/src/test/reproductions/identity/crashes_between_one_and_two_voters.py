"""Kills and reboots during changes between one and two voters lose no write or shard (B1, R15).

Slow fsyncs lengthen each step of the change. --control kills no node. Needs a C compiler.
"""

import itertools
import random
import threading
import time
from pathlib import Path

from core_support import FaultInjector, get_health, log_progress, try_request
from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SHARD_COUNT = 4


def main() -> str | None:
    with FaultCluster(2) as cluster:
        url = cluster.urls[0]
        injectors = [FaultInjector(cluster, node) for node in cluster.nodes]
        cluster.wait_for_green()
        settings = {"number_of_shards": SHARD_COUNT, "number_of_replicas": 1}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        saved_paths, stopped = [], threading.Event()

        def write_documents(prefix: str) -> None:
            for number in itertools.takewhile(lambda _: not stopped.wait(0.02), itertools.count()):
                path = f"/listings/_doc/{prefix}{number}"
                if try_request(url, "PUT", f"{path}?timeout=1s", {"price": 1})[0] == 201:
                    saved_paths.append(path)

        def count_actions(name: str) -> int:
            return Path(cluster.nodes[0]["log_file"]).read_text().count(f"placement: {name}")

        for prefix in "ABC":
            threading.Thread(target=write_documents, args=(prefix,), daemon=True).start()
        for round_number in range(7):
            replica_count = round_number % 2
            action = "Promote" if replica_count else "Remove"
            action_count = count_actions(action)
            for injector in injectors:
                injector.set_rule(FaultInjector.SYNC, FaultInjector.DELAY, "log/wal", 60)
            send_checked(url, "PUT", "/listings/_settings", {"number_of_replicas": replica_count})
            deadline = time.monotonic() + 20
            while count_actions(action) == action_count and time.monotonic() < deadline:
                time.sleep(0.003)
            time.sleep(random.uniform(0.03, 0.15))
            targets = [] if CONTROL else cluster.nodes[round_number in (4, 5) :]
            for node in targets:
                node["process"].kill()
            for injector in injectors:
                injector.clear_rule()
            for node in targets:
                cluster.kill(node)
                if round_number != 2:
                    cluster.delete_marker(node)
                cluster.restart(node)
            try:
                wait_until(
                    lambda replica_count=replica_count: (
                        get_health(url)[0] == "green"
                        and len(try_request(url, "GET", "/_cat/shards?format=json")[1])
                        == SHARD_COUNT * (replica_count + 1)
                    ),
                    50,
                    "completed change",
                )
            except TimeoutError as error:
                return f"round {round_number}: {error}; {get_health(url)}"
            log_progress(f"round {round_number}: {len(saved_paths)} writes")
        stopped.set()
        lost_paths = [path for path in saved_paths if try_request(url, "GET", path)[0] != 200]
        return f"lost writes: {lost_paths[:10]}" if lost_paths else None


run_reproduction(main)
