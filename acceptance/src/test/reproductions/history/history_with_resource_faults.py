"""history_with_definition_changes.py with full disks, slow links and duplicate nodes, and with two
more clients that check each response against an exact model.

    history_with_resource_faults.py --seconds 300 --faults low_disk,slow_link,duplicate_node,kill

A low disk trims history, which the checker accepts only if --settings has feed.retention_bytes.
That setting turns off the checks that need the whole history.
"""

import collections
import contextlib
import multiprocessing
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import history_check
from core_support import MIB, SmallDisks, enter_mount_namespace
from history_load import get_time
from history_support import FaultCluster, create_uuid7, encode_ndjson
from history_with_definition_changes import (
    DefinitionClient,
    ExtendedInjector,
    ExtendedLoad,
    NetworkWithShims,
)

from cluster import BASE_PORT, NETWORK_ERRORS, run_reproduction

DISK_MIB = 4096
DOCUMENT_COUNT = 40_000


class ContractClient(DefinitionClient):
    """Checks refusals: W5, W6, W7, S5, L3, H3 and H10."""

    def check_keys(self) -> None:
        path, key = f"/{self.index}/_doc", create_uuid7()
        first = self.send("POST", path, {"price": 1}, key)
        self.check("W5", self.send("POST", path, {"price": 1}, key), first)
        self.check("W5", self.send("POST", path, {"price": 2}, key)[0], 422)
        status, other = self.send("PUT", f"{path}/{key}", {"price": 2}, key)
        self.check("W5", status, 201)
        self.saved_ids |= {first[1]["_event_id"], other["_event_id"]}
        expired_key = create_uuid7(time.time() - 2 * 86400)
        for text in (expired_key, f'"{expired_key}"'):
            self.check("W6", self.send("PUT", f"{path}/1", {"price": 1}, text)[0], 422)
        self.check("W7", self.send("PUT", f"{path}/1", {"price": 1})[0], 400)
        self.check("S5", self.send("PUT", f"{path}/1?routing=a", {"price": 1}, key)[0], 400)
        self.check("L3", self.send("PUT", f"{path}/{'x' * 513}", {"price": 1}, key)[0], 400)

    def run(self) -> None:
        alias = f"{self.index}-alias"
        definition = {"settings": {"idempotency.required": True}, "aliases": {alias: {}}}
        self.send("PUT", f"/{self.index}", definition)
        self.send_checked("PUT", f"/_feed/{self.index}", {"index": alias, "include_before": True})
        while not self.load.stopping.wait(0.5):
            self.check_keys()
            self.check("H10", self.send("DELETE", f"/{self.index}/_alias/{alias}")[0], 409)
            self.read_feed()
        self.send("DELETE", f"/{self.index}/_alias/{alias}?leave_consumers={self.index}")
        self.read_feed()
        self.check("H10", self.send_checked("GET", f"/_feed/{self.index}")["state"], "left_behind")


class FacetClient(DefinitionClient):
    """Checks S8, S10 and S11 on segments that are large enough for the aggregation cache."""

    def write_listings(self, ids: list[int]) -> None:
        lines = []
        for document_id in map(str, ids):
            self.sources[document_id] = source = {
                "brand": f"b{self.rng.randrange(12)}",
                "price": self.rng.randrange(200),
                "offers": [{"size": self.rng.randrange(4)} for _ in range(self.rng.randrange(3))],
            }
            lines += [{"index": {"_id": document_id}}, source]
            if self.rng.random() < 0.05:
                lines.append({"delete": {"_id": document_id}})
                del self.sources[document_id]
        self.send("POST", f"/{self.index}/_bulk", encode_ndjson(lines), create_uuid7())

    def check_facets(self, promise: str, sources: dict, pit_id: str | None = None) -> None:
        min_price = self.rng.choice([0, 20])
        terms = {
            "terms": {"field": "brand", "size": 20},
            "aggs": {"sum": {"sum": {"field": "price"}}},
        }
        body = {"query": {"range": {"price": {"gte": min_price}}}, "aggs": {"brands": terms}}
        body |= {"sort": ["price", "_id"], **({"pit": {"id": pit_id}} if pit_id else {})}
        path = "/_search" if pit_id else f"/{self.index}/_search?request_cache=false"
        result, response = self.load.call(self.rng, "POST", path, body, timeout=5)
        if result["status"] != 200:
            return
        matches = {key: each for key, each in sources.items() if each["price"] >= min_price}
        prices = collections.defaultdict(list)
        for source in matches.values():
            prices[source["brand"]].append(source["price"])
        buckets = response["aggregations"]["brands"]["buckets"]
        self.check(
            promise,
            {(each["key"], each["doc_count"], each["sum"]["value"]) for each in buckets},
            {(brand, len(each), sum(each)) for brand, each in prices.items()},
        )
        self.check(
            promise,
            [(hit["_id"], hit["_source"]) for hit in response["hits"]["hits"]],
            sorted(item for item in matches.items() if item[1]["price"] == min_price)[:10],
        )

    def run(self) -> None:
        properties = {"brand": {"type": "keyword"}, "offers": {"type": "nested"}}
        self.send("PUT", f"/{self.index}", {"mappings": {"properties": properties}})
        for start in range(0, DOCUMENT_COUNT, 4000):
            self.write_listings(list(range(start, start + 4000)))
        pit_id, pinned_sources, self.shard_count = None, {}, 1
        while not self.load.stopping.wait(0.2):
            self.write_listings(self.rng.sample(range(DOCUMENT_COUNT), 20))
            self.send_checked("POST", f"/{self.index}/_refresh")
            choice = self.rng.random()
            if choice < 0.15:
                path = f"/{self.index}/_search/point_in_time?keep_alive=1m"
                pit_id, pinned_sources = self.send("POST", path)[1]["pit_id"], dict(self.sources)
            elif choice < 0.22 and self.shard_count < 8:
                body = {"number_of_shards": 2 * self.shard_count}
                self.shard_count *= 1 + (
                    self.send("POST", f"/{self.index}/_reshard", body)[0] != 409
                )
            elif choice < 0.26:
                price = {"type": self.rng.choice(["long", "double", "integer"])}
                body = {"mappings": {"properties": {"price": price}}}
                self.send("POST", f"/{self.index}/_rollover", body)
            for _ in range(6):
                self.check_facets("S8 S10", self.sources)
            if pit_id:
                self.check_facets("S11", pinned_sources, pit_id)


class ResourceLoad(ExtendedLoad):
    def start(self) -> None:
        super().start()
        self.start_thread(self.threads, lambda rng: ContractClient(self, rng, "contract").run())
        self.start_thread(self.threads, lambda rng: FacetClient(self, rng, "facets").run())


class ThrottledSocket:
    """Delays each write by its size divided by bytes_per_second[link_index], unless that is 0."""

    def __init__(self, connection: socket.socket, bytes_per_second, link_index: int) -> None:
        self.connection, self.bytes_per_second = connection, bytes_per_second
        self.link_index, self.shutdown = link_index, connection.shutdown
        self.setsockopt = connection.setsockopt

    def sendall(self, data: bytes) -> None:
        if rate := self.bytes_per_second[self.link_index]:
            time.sleep(0.02 + len(data) / rate)
        self.connection.sendall(data)


class ThrottledNetwork(NetworkWithShims):
    def __init__(self, cluster: FaultCluster) -> None:
        self.bytes_per_second = multiprocessing.RawArray("i", len(cluster.nodes) ** 2)
        super().__init__(cluster)

    def forward_bytes(self, source, destination, sender: int, receiver: int) -> None:
        link_index = sender * self.node_count + receiver
        throttled = ThrottledSocket(destination, self.bytes_per_second, link_index)
        super().forward_bytes(source, throttled, sender, receiver)


class ResourceInjector(ExtendedInjector):
    def inject_low_disk(self, index: int) -> dict:
        node, usable_mib = self.cluster.nodes[index], self.rng.choice([900, 700, 400, 0, None])
        with contextlib.suppress(subprocess.CalledProcessError, *NETWORK_ERRORS):
            if usable_mib is None:
                used_mib = shutil.disk_usage(node["data_directory"]).used // MIB
                SmallDisks.resize_disk(node, used_mib + 2)
            else:
                SmallDisks.set_usable_space(node, usable_mib)
        print(time.strftime("%T"), node["name"], "usable MiB:", usable_mib, flush=True)
        time.sleep(self.rng.choice([3, 6]))
        if self.rng.random() < 0.5:
            self.inject_fault(["kill", "pause", "partition"])
        SmallDisks.resize_disk(node, DISK_MIB)
        return {"nodes": [index], "usable_mib": usable_mib}

    def inject_slow_link(self, index: int) -> dict:
        rates, rate = self.network.bytes_per_second, self.rng.choice([50_000, 300_000, 1_250_000])
        for other in self.indices:
            rates[index * len(self.indices) + other] = rate
            rates[other * len(self.indices) + index] = rate
        time.sleep(5)
        self.inject_fault(["kill", "pause", "flapping"])
        rates[:] = [0] * len(rates)
        return {"nodes": [index], "bytes_per_second": rate}

    def inject_duplicate_node(self, index: int) -> dict | None:
        """Starts an empty node with the name of a live one, which must exit with 70 (R9)."""
        if not self.wait_for_green(10):
            return None
        command = list(self.cluster.nodes[index]["command"])
        directory = self.cluster.directory / f"duplicate-{get_time()}"
        options = {"--data": directory, "--port": BASE_PORT + 80}
        for name, value in (options | {"--transport-port": BASE_PORT + 81}).items():
            command[command.index(name) + 1] = str(value)
        command[command.index("--publish-host") + 1] = "127.0.0.1"
        try:
            exit_code = subprocess.run(command, capture_output=True, timeout=20).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        self.cluster.delete_marker({"data_directory": str(directory)})
        shutil.rmtree(directory, ignore_errors=True)
        if exit_code != 70:
            self.load.record("stall", text=f"R9: a duplicate of n{index} has exit code {exit_code}")
        return {}


class TmpfsCluster(FaultCluster):
    """Each data directory is a mount point, which can be neither deleted nor renamed onto."""

    def wipe_disk(self, node: dict) -> None:
        subprocess.run(["find", node["data_directory"], "-mindepth", "1", "-delete"], check=True)

    def restore_disk(self, node: dict, copy: Path) -> None:
        self.wipe_disk(node)
        shutil.copytree(copy, node["data_directory"], dirs_exist_ok=True)
        shutil.rmtree(copy)


@contextlib.contextmanager
def create_cluster(node_count: int, **options) -> Iterator[FaultCluster]:
    with TmpfsCluster(node_count, **options) as cluster:
        with SmallDisks(cluster, cluster.nodes, DISK_MIB):
            yield cluster


if __name__ == "__main__":
    enter_mount_namespace()
    history_check.Network, history_check.Load = ThrottledNetwork, ResourceLoad
    history_check.FaultInjector, history_check.FaultCluster = ResourceInjector, create_cluster
    run_reproduction(history_check.main)
