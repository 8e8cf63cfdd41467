"""K1, K3, F3, F7, F9, F10, F12: checks an HTTP sink that loses requests, responses and recent data,
a queue, and pull slices against the acknowledged writes, under node faults and splits.

--control runs without faults. DURATION gives the seconds of faults, and SEED their order.
"""

import collections
import http.server
import json
import os
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import (
    BASE_PORT,
    CONTROL,
    NETWORK_ERRORS,
    Cluster,
    Network,
    run_reproduction,
    send_checked,
    send_request,
    wait_until,
)

Json = dict[str, Any]
SinkBackup = tuple[dict[int, int], list[Json], dict[int, str | None]]
CELL_BITS = 26
SLICE_COUNT = 3
DOCUMENT_COUNT = 20000


class Sink:
    """Keeps one position for each 2^CELL_BITS hashes."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.positions: dict[int, int] = {}
        self.tokens: dict[int, str | None] = {}
        self.events: list[Json] = []

    def append_batch(self, batch: Json) -> Json:
        first, last = (int(bound, 16) >> CELL_BITS for bound in batch["range"].split("-"))
        cells = range(first, last + 1)
        with self.lock:
            accepted = all(self.positions.get(i, batch["start"]) == batch["from"] for i in cells)
            if accepted:
                self.events += batch["events"]
                self.positions.update(dict.fromkeys(cells, batch["to"]))
                if batch["to"] > batch["from"]:
                    self.tokens.update(dict.fromkeys(cells, batch.get("token")))
            ranges = {i: f"{i << CELL_BITS:08x}-{((i + 1) << CELL_BITS) - 1:08x}" for i in cells}
            cursor = [
                {"range": ranges[i], "position": self.positions.get(i, batch["start"])}
                for i in cells
            ]
            tokens = [
                {"range": ranges[i], "token": self.tokens[i]} for i in cells if self.tokens.get(i)
            ]
        return {"accepted": accepted, "cursor": cursor, "tokens": tokens}

    def take_backup(self) -> SinkBackup:
        with self.lock:
            return dict(self.positions), list(self.events), dict(self.tokens)

    def restore_backup(self, backup: SinkBackup) -> None:
        with self.lock:
            self.positions, self.events = dict(backup[0]), list(backup[1])
            self.tokens = dict(backup[2])


def start_sink_server(sinks: dict[str, Sink], finished: threading.Event) -> str:
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            sink = sinks[self.path.split("/")[-2]]

            def append_batches() -> list[Json]:
                return [sink.append_batch(batch) for batch in request["batches"]]

            fault = 1.0 if CONTROL or finished.is_set() else random.random()
            if fault < 0.04:
                threading.Timer(random.uniform(0, 8), append_batches).start()
            results = append_batches() if fault > 0.02 else []
            if fault < 0.06:
                self.close_connection = True
                return
            payload = json.dumps({"version": 1, "results": results}).encode()
            self.wfile.write(
                b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(payload), payload)
            )

    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 90), Handler)
    server.handle_error = lambda *_: None  # type: ignore[method-assign]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{BASE_PORT + 90}"


def check_events(name: str, events: list[Json], saved: dict[str, Json]) -> list[str]:
    problems: collections.Counter[str] = collections.Counter()
    counts = collections.Counter(e["event_id"] for e in events if e["origin"] == "client")
    problems["missing"] = len(saved.keys() - counts.keys())
    problems["unacknowledged"] = len(counts.keys() - saved.keys())
    problems["repeated"] = sum(count > 1 for count in counts.values())
    latest: dict[str, Json] = {}
    for event in events:
        previous = latest.get(event["id"])
        expects_copy = "snapshot" in name and previous is None
        problems["wrong origin"] += event["origin"] != ("snapshot" if expects_copy else "client")
        problems["wrong content"] += event["after"] != saved.get(event["event_id"], event)["after"]
        if previous:
            problems["wrong order"] += event["seq_no"] <= previous["seq_no"]
            problems["wrong before"] += event["before"] != previous["after"]
        latest[event["id"]] = event
    if "snapshot" in name:
        problems["missing copies"] = DOCUMENT_COUNT - len(latest)
    print(f"{name}: {len(events)} events for {len(saved)} writes")
    return [f"{name}: {count} {problem}" for problem, count in problems.items() if count]


def main() -> str | None:
    finished, drained = threading.Event(), threading.Event()
    sinks = {"http": Sink(), "http-snapshot": Sink()}
    saved: dict[str, Json] = {}
    slice_events: list[list[Json]] = [[] for _ in range(SLICE_COUNT)]
    faults = random.Random(os.environ.get("SEED"))
    with Cluster(3, memory="4gb", cores=4) as cluster, ThreadPoolExecutor(16) as executor:
        network = Network(cluster)
        sink_url = start_sink_server(sinks, finished)

        def send_retrying(method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
            headers = {"Idempotency-Key": str(uuid.uuid4())}
            for _ in range(600):
                try:
                    url = random.choice(cluster.urls)
                    status, response = send_request(url, method, path, body, headers, timeout=4)
                    if status < 429:
                        return status, response
                except NETWORK_ERRORS:
                    pass
                time.sleep(0.1)
            raise TimeoutError(f"no conclusive response to {method} {path}")

        def write_documents() -> None:
            while not finished.is_set():
                path = f"/listings/_doc/{random.randrange(random.choice([30, DOCUMENT_COUNT]))}"
                source = {"price": random.randrange(10**9)} if random.random() < 0.9 else None
                response = send_retrying("PUT" if source else "DELETE", path, source)[1]
                if "_event_id" in response:
                    saved[response["_event_id"]] = {"after": source, "time": time.monotonic()}
                time.sleep(0.01)

        def read_slice(slice_id: int) -> None:
            request: Json = {"slice": {"id": slice_id, "max": SLICE_COUNT}}
            caught_up_time = 0.0
            while True:
                is_final, start_time = drained.is_set(), time.monotonic()
                request["max_events"] = random.choice([1, 7, 1000])
                request["wait"] = random.choice(["0s", "300ms"])
                status, page = send_retrying("POST", "/_feed/pull-snapshot/_read", request)
                if status != 200:
                    raise RuntimeError(f"a read got {status}: {page}")
                slice_events[slice_id] += [
                    {**event, "caught_up_time": caught_up_time} for event in page["events"]
                ]
                request["cursor"] = page["cursor"]
                if random.random() < 0.1:
                    cursor = {"cursor": request.pop("cursor")}
                    send_retrying("POST", "/_feed/pull-snapshot/_commit", cursor)
                if page["caught_up"]:
                    caught_up_time = start_time
                    if is_final:
                        return

        url = cluster.urls[0]
        settings = {"number_of_shards": 2, "feed.snapshot_window_bytes": "64kb"}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        lines = (f'{{"index":{{"_id":"{i}"}}}}\n{{"price":{i}}}\n' for i in range(DOCUMENT_COUNT))
        send_checked(url, "POST", "/listings/_bulk", "".join(lines).encode())
        sink_urls = {**dict.fromkeys(sinks, sink_url), "queue-snapshot": cluster.queue["url"]}
        for name in [*sink_urls, "pull-snapshot"]:
            start = "snapshot" if "snapshot" in name else "now"
            consumer: Json = {"index": "listings", "include_before": True, "start": start}
            if name in sink_urls:
                consumer["sink"] = {"type": "queue", "url": sink_urls[name], "topic": name}
            send_checked(url, "PUT", f"/_feed/{name}", consumer)
        writers = [executor.submit(write_documents) for _ in range(8)]
        readers = [executor.submit(read_slice, i) for i in range(SLICE_COUNT)]
        backups = {name: [sink.take_backup()] for name, sink in sinks.items()}
        deadline = time.monotonic() + int(os.environ.get("DURATION", 120))
        split_count = 0
        try:
            while time.monotonic() < deadline:
                time.sleep(faults.uniform(0, 2))
                node_index, name = faults.randrange(3), faults.choice(list(sinks))
                member = faults.choice([*cluster.nodes, cluster.queue])
                backups[name].append(sinks[name].take_backup())
                kinds = ["kill", "freeze", "cut", "split", "restore", "restore", "move", "pause"]
                match None if CONTROL else faults.choice(kinds):
                    case "kill":
                        cluster.kill(member)
                        cluster.restart(member)
                    case "freeze":
                        cluster.pause(member, faults.uniform(1, 5))
                    case "cut":
                        network.isolate_nodes([node_index], Network.BUFFERING)
                        time.sleep(faults.uniform(1, 4))
                        sinks[name].restore_backup(backups[name][-1])
                        time.sleep(faults.uniform(0, 3))
                        network.open_links()
                    case "split" if split_count < 3:
                        split_count += 1
                        body = {"number_of_shards": 2 << split_count}
                        print("split:", send_retrying("POST", "/listings/_reshard", body))
                    case "restore":
                        sinks[name].restore_backup(faults.choice(backups[name]))
                    case "move":
                        moved_url = f"{sink_url}/{faults.randrange(3)}"
                        sink = {"type": "queue", "url": moved_url, "topic": name}
                        send_retrying("PUT", f"/_feed/{name}/_sink", sink)
                    case "pause":
                        action = faults.choice(["_pause", "_resume", "_resume"])
                        send_retrying("POST", f"/_feed/{name}/{action}")
            finished.set()
            for writer in writers:
                writer.result()
        finally:
            finished.set()
            drained.set()
        for reader in readers:
            reader.result()
        cluster.wait_for_green()
        time.sleep(10)
        problems = []
        for name in sink_urls:
            send_retrying("POST", f"/_feed/{name}/_resume")

            def fetch_status(consumer_name: str = name) -> Json:
                return send_retrying("GET", f"/_feed/{consumer_name}")[1]

            time.sleep(4)
            try:
                wait_until(lambda: fetch_status()["lag_events"] == 0, 60, "lag of 0")
            except TimeoutError:
                problems.append(f"{name} does not drain: {fetch_status()}")
        queue_events: list[Json] = []
        path = "/topics/queue-snapshot/events?offset="
        while events := send_checked(cluster.queue["url"], "GET", f"{path}{len(queue_events)}")[
            "events"
        ]:
            queue_events += events
        pulled_events = [event for events in slice_events for event in events]
        histories = {name: sink.events for name, sink in sinks.items()}
        histories.update({"queue-snapshot": queue_events, "pull-snapshot": pulled_events})
        for name, events in histories.items():
            problems += check_events(name, events, saved)
        if late_count := sum(
            saved.get(event["event_id"], {"time": 0.0})["time"] < event["caught_up_time"]
            for event in pulled_events
        ):
            problems.append(f"{late_count} events followed a caught_up page that began after them")
        return "; ".join(problems) or None


run_reproduction(main)
