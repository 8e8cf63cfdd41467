"""C7, C8: repeats loads of growing, reordered and respelled files while loaders are killed, nodes
are killed, paused and cut off, and shards split. Checks that the feed has each row exactly once for
a file without ids, and once for each version of a file with ids.

--control omits the faults.
"""

import collections
import json
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients_support import read_feed, start_load

from cluster import (
    CONTROL,
    Cluster,
    Network,
    run_reproduction,
    send_checked,
)

DURATION_SECONDS = 20 if CONTROL else 150


def format_lines(name: str, prices: list[float]) -> list[str]:
    if name.endswith(".ndjson"):
        return [json.dumps({"file": name, "price": price}) for price in prices]
    if name == "ids.csv":
        return ["_id,file,price", *(f"L{price},{name},{price}" for price in prices)]
    return ["file,price", *(f"{name},{p:.{random.choice((1, 2, 4))}f}" for p in prices)]


def load_versions(cluster: Cluster, name: str, deadline: float) -> collections.Counter:
    """Returns the expected number of events by (name, price)."""
    file, prices, expected = cluster.directory / name, [], collections.Counter()
    exit_codes = collections.Counter()
    while time.monotonic() < deadline:
        new_prices = [random.randrange(2000) + 0.5 for _ in range(400)]
        prices += new_prices
        random.shuffle(prices)
        file.write_text("\n".join(format_lines(name, prices)))
        if name != "ids.csv":
            expected.clear()
        expected.update((name, price) for price in prices)
        # Only a refusal adds --restart, because a killed load may have finished.
        source, options = file, []
        while True:
            urls = ",".join(random.sample(cluster.urls, 3))
            bulk_size = f"--bulk-size={random.choice((5, 20, 50))}"
            load = start_load(cluster, urls, source, "listings", "--append", bulk_size, *options)
            try:
                timeout = 200 if CONTROL or random.random() < 0.25 else random.uniform(0.8, 3)
                output = load.communicate(timeout=timeout)[0]
            except subprocess.TimeoutExpired:
                load.kill()
                output = load.communicate()[0]
            exit_codes[load.returncode] += 1
            options = ["--restart"] if "has changed since" in output else []
            if advice := re.search(r"load \[(.*)] instead", output):
                source = Path(advice[1])
                line_count = len(source.read_text().splitlines())
                assert line_count == len(format_lines(name, new_prices))
            if source == file and "--allow-duplicates" in output:
                # Another load is unfinished, so this one has compared no rows.
                source = file.with_stem("added")
                source.write_text("\n".join(format_lines(name, new_prices)))
            if source != file:
                options = ["--allow-duplicates"]
            if (
                load.returncode > 0
                and "--allow-duplicates" not in output
                and "--restart" not in options
            ):
                print(name, load.returncode, output[-300:])
            if load.returncode in (0, 3):
                break
            assert time.monotonic() < deadline + 60, f"the load of {name} does not finish"
    print(name, len(prices), "rows; exit codes:", dict(exit_codes))
    return expected


def main() -> str | None:
    with Cluster(3, memory="4gb", cores=3) as cluster, ThreadPoolExecutor() as pool:
        network, url = Network(cluster), cluster.urls[0]
        definition = {"settings": {"number_of_shards": 2}, "aliases": {"listings": {}}}
        send_checked(url, "PUT", "/listings-1", definition)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        deadline = time.monotonic() + DURATION_SECONDS
        futures = [
            pool.submit(load_versions, cluster, name, deadline)
            for name in ("rows.csv", "rows.ndjson", "ids.csv")
        ]
        shard_counts = [8, 4]
        while not CONTROL and time.monotonic() < deadline:
            time.sleep(6)
            if shard_counts and random.random() < 0.4:
                cluster.run_task("/listings-1/_reshard", {"number_of_shards": shard_counts.pop()})
            node_index, fault = random.randrange(3), random.choice(("kill", "pause", "cut"))
            print(fault, node_index)
            if fault == "kill":
                cluster.kill(cluster.nodes[node_index])
                cluster.restart(cluster.nodes[node_index])
            elif fault == "pause":
                cluster.pause(cluster.nodes[node_index], 6)
            else:
                network.isolate_nodes([node_index], Network.BUFFERING)
                time.sleep(12)
                network.open_links()
            cluster.wait_for_green()
        expected = sum((future.result() for future in futures), collections.Counter())
        actual = collections.Counter(
            (event["after"]["file"], event["after"]["price"]) for event in read_feed(url, "audit")
        )
        print(f"{actual.total()} events, {2 - len(shard_counts)} reshards")
        if actual != expected:
            return (
                f"missing: {(expected - actual).most_common(5)},"
                f" repeated: {(actual - expected).most_common(5)}"
            )
        return None


run_reproduction(main)
