"""Measures searches through disturbances, in an open loop, and checks the total of every answer.

Six nodes in three zones are each pinned to their own cores. Run it from the repository's root, with
PYTHONPATH=acceptance/src/test/reproductions/support. journal/search-load-control.md has the results.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import itertools
import json
import operator
import os
import random
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from cluster import Cluster, send_checked

NODE_COUNT = 6
DOCUMENT_COUNT = 100_000
EDIT_RATE = 100
CLIENT_TIMEOUT_SECONDS = 3
WORDS = ["".join(letters) for letters in itertools.product("bdgklmnprst", "aeiou", repeat=2)]
random.shuffle(WORDS)
CUMULATIVE_WEIGHTS = list(itertools.accumulate(1 / (rank + 20) for rank in range(len(WORDS))))


def draw_words(count):
    return random.choices(WORDS, cum_weights=CUMULATIVE_WEIGHTS, k=count)


def load_listings(url):
    """Returns the documents of each word, as the bits of an integer."""
    properties = {"title": {"type": "text"}, "seller": {"type": "keyword"}}
    properties |= {"code": {"type": "keyword"}, "price": {"type": "long"}}
    definition = {"settings": {"number_of_shards": 8}, "mappings": {"properties": properties}}
    send_checked(url, "PUT", "/listings", definition)
    postings = {word: bytearray(DOCUMENT_COUNT // 8) for word in WORDS}

    def send_bulk(start):
        lines = []
        for number in range(start, start + 2000):
            words = draw_words(20)
            for word in words:
                postings[word][number // 8] |= 1 << number % 8
            source = {"title": " ".join(words), "seller": f"s{random.randrange(1_000)}"}
            source |= {"code": "".join(words[:6]), "price": 0}
            lines += [json.dumps({"index": {"_id": str(number)}}), json.dumps(source)]
        body = "\n".join([*lines, ""]).encode()
        while send_checked(url, "POST", "/listings/_bulk", body)["errors"]:
            time.sleep(1)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(send_bulk, range(0, DOCUMENT_COUNT, 2000)))
    send_checked(url, "POST", "/listings/_refresh")
    return {word: int.from_bytes(bits, "little") for word, bits in postings.items()}


class Experiment:
    def __init__(self, cluster, arguments):
        self.cluster, self.seconds = cluster, arguments.seconds
        self.postings = load_listings(cluster.urls[0])
        self.urls = cluster.urls
        self.connections = collections.defaultdict(list)
        self.samples, self.tasks = [], set()
        self.rate = self.capacity = self.wrong_count = 0
        cores = itertools.count(arguments.first_core)
        for node in cluster.nodes:
            node["cores"] = list(itertools.islice(cores, arguments.cores_per_node))

    async def send_request(self, path, body=None, timeout=CLIENT_TIMEOUT_SECONDS):
        address = urlsplit(random.choice(self.urls))
        idle, writer = self.connections[address], None
        payload = b"" if body is None else json.dumps(body).encode()
        head = (
            f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {address.netloc}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(payload)}\r\n\r\n"
        )
        try:
            async with asyncio.timeout(timeout):
                reader, writer = (
                    idle.pop()
                    if idle
                    else await asyncio.open_connection(address.hostname, address.port)
                )
                writer.write(head.encode() + payload)
                headers = await reader.readuntil(b"\r\n\r\n")
                length = int(re.search(rb"(?i)content-length: (\d+)", headers)[1])
                content = await reader.readexactly(length)
        except (OSError, asyncio.IncompleteReadError) as error:
            if writer:
                writer.close()
            return type(error).__name__, b""
        idle.append((reader, writer))
        return int(headers[9:12]), content

    search_parameters = ""

    async def send_search(self):
        words = draw_words(12)
        body = {
            "query": {"match": {"title": " ".join(words)}},
            "aggs": {"sellers": {"terms": {"field": "seller"}}},
            "track_total_hits": True,
        } | random.choice([{}, {"sort": "price"}])
        start = time.monotonic()
        status, content = await self.send_request(
            "/listings/_search" + self.search_parameters, body
        )
        self.samples.append((status, time.monotonic() - start))
        if status == 200:
            expected = functools.reduce(operator.or_, map(self.postings.get, words)).bit_count()
            self.wrong_count += f'"total":{{"value":{expected},'.encode() not in content

    async def send_edit(self):
        path = f"/listings/_update/{random.randrange(DOCUMENT_COUNT)}"
        await self.send_request(path, {"doc": {"price": random.randrange(10_000)}})

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def offer_requests(self, sender, get_rate):
        due = time.monotonic()
        while True:
            due += random.expovariate(get_rate())
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            self.start_task(sender())

    @contextlib.contextmanager
    def run_clients(self, sender, client_count):
        async def repeat_requests():
            while True:
                await sender()

        clients = [self.start_task(repeat_requests()) for _ in range(client_count)]
        yield
        for client in clients:
            client.cancel()

    def read_idle_seconds(self):
        lines = Path("/proc/stat").read_text().splitlines()
        cores = [core for node in self.cluster.nodes for core in node["cores"]]
        return sum(int(lines[core + 1].split()[4]) for core in cores) / 100 / len(cores)

    async def report_phase(self, name, settling_seconds=0):
        await asyncio.sleep(settling_seconds)
        self.samples, idle_seconds = [], self.read_idle_seconds()
        await asyncio.sleep(self.seconds)
        failures = collections.Counter(status for status, _ in self.samples)
        rate = failures.pop(200, 0) / self.seconds
        latencies = sorted(delay for status, delay in self.samples if status == 200 or not rate)
        p50, p99 = (1000 * (latencies or [0])[int(len(latencies) * q)] for q in (0.5, 0.99))
        idle_share = (self.read_idle_seconds() - idle_seconds) / self.seconds
        print(
            f"{name}: {rate:.0f}/s p50 {p50:.1f} p99 {p99:.1f} idle {idle_share:.0%}",
            dict(failures) or "",
            flush=True,
        )
        return rate

    async def run_scenarios(self, names, warm_up_seconds):
        self.start_task(self.offer_requests(self.send_edit, lambda: EDIT_RATE))
        with self.run_clients(self.send_search, 96):
            await asyncio.sleep(warm_up_seconds)
            for node in self.cluster.nodes:
                cores = ",".join(map(str, node["cores"]))
                command = ["taskset", "-apc", cores, str(node["pid"])]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
                node["command"][:0] = ["taskset", "-c", cores]
            self.capacity = await self.report_phase("closed loop", 1)
        self.rate = 0.6 * self.capacity
        self.start_task(self.offer_requests(self.send_search, lambda: self.rate))
        await self.report_phase("quiet", 1)
        for name in names:
            await getattr(self, f"run_{name}")()
            self.rate, self.urls = 0.6 * self.capacity, self.cluster.urls

    def exclude_nodes(self, nodes):
        self.urls = [node["url"] for node in self.cluster.nodes if node not in nodes]

    @contextlib.contextmanager
    def stop_nodes(self, nodes):
        self.exclude_nodes(nodes)
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    async def run_starved(self):
        node = self.cluster.nodes[-1]
        self.exclude_nodes([node])
        loops = [
            subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"])
            for core in node["cores"] * 3
        ]
        try:
            await self.report_phase("starved", 3)
            self.rate = 1.2 * self.capacity
            await self.report_phase("starved at 120%", 6)
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()

    async def run_pausing(self):
        async def pause_node():
            with self.stop_nodes(self.cluster.nodes[-1:]):
                await asyncio.sleep(0.2)
            await asyncio.sleep(0.05)

        with self.run_clients(pause_node, 1):
            await self.report_phase("pausing", 3)

    async def run_saturation(self):
        self.rate = 0.42 * self.capacity
        await asyncio.sleep(2)
        self.rate *= 2
        await self.report_phase("doubled to 84%")
        self.rate = 3 * self.capacity
        await self.report_phase("at 300%", 6)

    async def run_zone(self):
        self.exclude_nodes(self.cluster.nodes[2::3])
        await asyncio.sleep(0.5)
        with self.stop_nodes(self.cluster.nodes[2::3]):
            await self.report_phase("zone lost", 2)
        await self.report_phase("zone back")

    async def run_majority(self):
        with self.stop_nodes([*self.cluster.nodes[2::3], self.cluster.nodes[4]]):
            await self.report_phase("no majority", 6)
            self.search_parameters = "?allow_stale_search_results=true"
            await self.report_phase("stale allowed", 1)
            self.search_parameters = ""

    async def run_expensive(self):
        async def send_wildcards():
            patterns = ["*" + "*".join(word) + "*" for word in random.sample(WORDS, 6)]
            clauses = [{"wildcard": {"code": pattern}} for pattern in patterns]
            body = {"query": {"bool": {"should": clauses}}}
            await self.send_request("/listings/_search", body, 30)

        async def export_listings():
            _, page = await self.send_request("/listings/_search?scroll=5s", {"size": 5000}, 30)
            while b'"_source"' in page:
                scroll_id = re.search(rb'"_scroll_id":"([^"]+)', page)[1].decode()
                body = {"scroll": "5s", "scroll_id": scroll_id}
                _, page = await self.send_request("/_search/scroll", body, 30)

        with self.run_clients(send_wildcards, 16):
            await self.report_phase("16 wildcard clients", 2)
        with self.run_clients(export_listings, 4):
            await self.report_phase("4 exports", 3)

    async def run_task(self, endpoint, body):
        status, content = await self.send_request(f"/listings/{endpoint}", body, 30)
        if status not in (200, 202):
            raise RuntimeError(f"{endpoint} returned {status}: {content}")
        path = "/_tasks/" + json.loads(content)["task"]
        while b'"completed":true' not in (await self.send_request(path))[1]:
            await self.report_phase(endpoint)
        await self.report_phase(f"after {endpoint}")

    async def run_split(self):
        await self.run_task("_reshard", {"number_of_shards": 16})

    async def run_rollover(self):
        await self.run_task("_rollover", {})

    async def run_restart(self):
        statuses = collections.Counter()

        async def request_health():
            statuses[(await self.send_request("/_cluster/health"))[0]] += 1
            await asyncio.sleep(0.5)

        for node in self.cluster.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        await asyncio.sleep(1)
        for node in self.cluster.nodes:
            self.cluster.restart(node)
        with self.run_clients(request_health, 1):
            for start in range(0, 40, self.seconds):
                await self.report_phase(f"restart +{start}")
        print("health:", dict(statuses))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", help="NAME of each method Experiment.run_NAME")
    parser.add_argument("--executable", default="bin/cedarline")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--warm-up-seconds", type=int, default=30)
    arguments = parser.parse_args()
    core_count = NODE_COUNT * arguments.cores_per_node
    with Cluster(
        NODE_COUNT, memory="10gb", cores=core_count, executable=arguments.executable
    ) as cluster:
        experiment = Experiment(cluster, arguments)
        asyncio.run(experiment.run_scenarios(arguments.scenarios, arguments.warm_up_seconds))
    if experiment.wrong_count:
        sys.exit(f"{experiment.wrong_count} answers had a wrong total")


main()
