"""Three nodes on four cores, with edits, and searches at half of the measured saturation rate."""

import bisect
import collections
import contextlib
import json
import os
import random
import re
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from core_support import try_request

from cluster import Cluster, send_checked

DOCUMENT_COUNT = 300_000
EDIT_RATE = 100
WORDS = [f"word{number}" for number in range(2000)]


class Load:
    def __init__(self, urls):
        self.urls, self.search_rate, self.running = urls, 0, True
        self.samples, self.staleness_seconds, self.acknowledgement_times = [], [0], []

    def record_request(self, kind, method, path, body=None):
        start = time.monotonic()
        headers = {"Idempotency-Key": str(uuid.uuid4())} if method == "PUT" else None
        status, response = try_request(random.choice(self.urls), method, path, body, headers)
        if status not in (200, 201):
            status = f"{status} {re.sub('[0-9]+', 'N', response['error']['reason'])[-40:]}"
        self.samples.append((kind, status, time.monotonic() - start))
        return response if status in (200, 201) else None

    def send_search(self):
        body = {
            "query": {"match": {"title": " ".join(random.sample(WORDS, 40))}},
            "aggs": {"sellers": {"terms": {"field": "seller"}}},
        }
        return self.record_request("search", "POST", "/listings/_search", body)

    def send_edit(self):
        path = f"/listings/_doc/{random.randrange(DOCUMENT_COUNT)}"
        self.record_request("edit", "PUT", path, generate_listing())

    def write_probes(self):
        while self.running:
            body = {"seller": "probe", "price": len(self.acknowledgement_times)}
            if self.record_request("edit", "PUT", "/listings/_doc/probe", body):
                self.acknowledgement_times.append(time.monotonic())
            time.sleep(0.1)

    def measure_staleness(self):
        start = time.monotonic()
        body = {"query": {"term": {"seller": "probe"}}}
        if response := self.record_request("probe", "POST", "/listings/_search", body):
            hits = response["hits"]["hits"]
            missed = hits[0]["_source"]["price"] + 1 if hits else 0
            if missed < bisect.bisect(self.acknowledgement_times, start):
                self.staleness_seconds.append(start - self.acknowledgement_times[missed])

    def request_health(self):
        self.record_request("health", "GET", "/_cluster/health")

    def offer_requests(self, sender, get_rate):
        permits = threading.Semaphore(400)
        with ThreadPoolExecutor(400) as pool:
            due = time.monotonic()
            while self.running:
                due += 1 / get_rate()
                time.sleep(max(0, due - time.monotonic()))
                if permits.acquire(blocking=False):
                    pool.submit(sender).add_done_callback(lambda _: permits.release())
                else:
                    self.samples.append(("unsent", 0, 0))

    def start_threads(self):
        threading.Thread(target=self.write_probes).start()
        for arguments in [
            (self.send_search, lambda: self.search_rate),
            (self.send_edit, lambda: EDIT_RATE),
            (self.measure_staleness, lambda: 10),
            (self.request_health, lambda: 1),
        ]:
            threading.Thread(target=self.offer_requests, args=arguments).start()

    def measure_saturation(self, seconds):
        end = time.monotonic() + seconds

        def count_successes(_):
            count = 0
            while time.monotonic() < end:
                count += bool(self.send_search())
            return count

        with ThreadPoolExecutor(16) as pool:
            return sum(pool.map(count_successes, range(16))) / seconds

    def report_phase(self, name, seconds=0):
        time.sleep(seconds)
        samples, self.samples = self.samples, []
        staleness_seconds, self.staleness_seconds = self.staleness_seconds, [0]
        print(f"{name}: staleness {max(staleness_seconds):.1f} s, load {os.getloadavg()[0]:.0f}")
        for kind in sorted({sample[0] for sample in samples}):
            _, statuses, latencies = zip(*(s for s in samples if s[0] == kind), strict=True)
            counts = dict(collections.Counter(statuses))
            print(f"  {kind}: {counts}, slowest {max(latencies):.1f} s", flush=True)


def generate_listing():
    return {"title": " ".join(random.sample(WORDS, 20)), "seller": f"s{random.randrange(50_000)}"}


@contextlib.contextmanager
def start_loaded_cluster():
    """Yields a warm Cluster and its running Load."""
    all_cores = os.sched_getaffinity(0)
    node_cores = sorted(all_cores)[-4:]
    os.sched_setaffinity(0, node_cores)
    with Cluster(3, memory="6gb", cores=4) as cluster:
        os.sched_setaffinity(0, all_cores)
        for node in cluster.nodes:
            node["command"][:0] = ["taskset", "-c", ",".join(map(str, node_cores))]
        mappings = {"properties": {"title": {"type": "text"}, "seller": {"type": "keyword"}}}
        definition = {"settings": {"number_of_shards": 6}, "mappings": mappings}
        send_checked(cluster.urls[0], "PUT", "/listings", definition)
        for start in range(0, DOCUMENT_COUNT, 2000):
            lines = [
                json.dumps(line) + "\n"
                for number in range(start, start + 2000)
                for line in ({"index": {"_id": str(number)}}, generate_listing())
            ]
            send_checked(cluster.urls[0], "POST", "/listings/_bulk", "".join(lines).encode())
        load = Load(cluster.urls)
        load.measure_saturation(40)
        load.search_rate = load.measure_saturation(15) / 2
        load.report_phase(f"saturation at {2 * load.search_rate:.0f} searches/s")
        load.start_threads()
        try:
            yield cluster, load
        finally:
            load.running = False
