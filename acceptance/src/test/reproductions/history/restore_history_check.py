"""B2, B4, O1, O2: checks lagging consumers through successive backups and restores under faults.

Each consumer must receive every write that a restore kept, once and in order per document.
"""

import os
import random
import signal
import threading
import time
import uuid
from collections import Counter

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    start_command,
    wait_for_green,
)

from cluster import CONTROL, NETWORK_ERRORS, run_reproduction, wait_until

DOCUMENT_COUNT = 8000
ORIGINS = ["client", "reshard", "rollover", "repair", "expiry"]


class History:
    def __init__(self, urls: list[str]) -> None:
        self.urls = urls
        self.writes: dict[str, tuple[str, int, str]] = {}
        self.cursors: dict[tuple[str, int], str] = {}
        self.events: dict[str, list[dict]] = {"audit": [], "sliced": [], "push": []}
        self.is_loading = False

    def send_retried(self, method: str, path: str, body=None, headers=None) -> dict:
        for _ in range(300):
            try:
                status, response = call_api(random.choice(self.urls), method, path, body, headers)
            except NETWORK_ERRORS:
                continue
            if status < 300 and not response.get("errors"):
                return response
            if 400 <= status < 429:
                raise RuntimeError(f"{path}: {status} {response}")
            time.sleep(0.2)
        raise TimeoutError(path)

    def write_bulks(self) -> None:
        while self.is_loading:
            key = str(uuid.uuid4())
            body = "".join(
                f'{{"index":{{"_id":"L{number}"}}}}\n{{"key":"{key}"}}\n'
                for number in random.sample(range(DOCUMENT_COUNT), 100)
            ).encode()
            response = self.send_retried("POST", "/listings/_bulk", body, {"Idempotency-Key": key})
            for item in (each["index"] for each in response["items"]):
                self.writes[item["_event_id"]] = (item["_id"], item["_seq_no"], key)
            time.sleep(0.04)

    def read_pages(self, event_count: int) -> bool:
        is_caught_up = True
        for name, slice_count in (("audit", 1), ("sliced", 3)):
            for slice_id in range(slice_count):
                body = {"max_events": event_count, "slice": {"id": slice_id, "max": slice_count}}
                if cursor := self.cursors.get((name, slice_id)):
                    body["cursor"] = cursor
                    if random.random() < 0.3:
                        self.send_retried("POST", f"/_feed/{name}/_commit", {"cursor": cursor})
                page = self.send_retried("POST", f"/_feed/{name}/_read", body)
                self.events[name] += page["events"]
                self.cursors[name, slice_id] = page["cursor"]
                is_caught_up &= page["caught_up"]
        return is_caught_up

    def read_slowly(self) -> None:
        while self.is_loading:
            self.read_pages(30)
            time.sleep(0.1)

    def start_load(self) -> None:
        self.is_loading = True
        targets = (self.write_bulks, self.write_bulks, self.read_slowly)
        self.threads = [threading.Thread(target=each, daemon=True) for each in targets]
        for thread in self.threads:
            thread.start()

    def stop_load(self) -> None:
        self.is_loading = False
        for thread in self.threads:
            thread.join()

    def remove_lost_writes(self) -> None:
        body = {"ids": [f"L{number}" for number in range(DOCUMENT_COUNT)]}
        documents = self.send_retried("POST", "/listings/_mget", body)["docs"]
        sequences = {each["_id"]: each["_seq_no"] for each in documents if each["found"]}
        self.writes = {
            event_id: write
            for event_id, write in self.writes.items()
            if write[1] <= sequences.get(write[0], -1)
        }

    def find_violation(self) -> str | None:
        problems = Counter()
        for name, events in self.events.items():
            events_by_id = {event["event_id"]: event for event in events}
            problems[name, "duplicate"] = len(events) - len(events_by_id)
            for event_id, write in self.writes.items():
                if not (event := events_by_id.get(event_id)):
                    problems[name, "missing"] += 1
                elif (event["id"], event["seq_no"], event["after"]["key"]) != write:
                    problems[name, "changed"] += 1
            sequences = {}
            for event in (each for each in events if each["id"]):
                problems[name, "reordered"] += event["seq_no"] <= sequences.get(event["id"], -1)
                sequences[event["id"]] = event["seq_no"]
            print(f"{name}: {len(events)} events, {len(self.writes)} kept writes")
        return str(dict(+problems)) if +problems else None


def inject_fault(nodes: list) -> None:
    node = random.choice(nodes)
    if CONTROL:
        time.sleep(3)
    elif random.random() < 0.6:
        node.kill()
        node.start().wait_for_port()
    else:
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        node.process.send_signal(signal.SIGCONT)


def require_success(process) -> None:
    exit_code, output = finish_command(process)
    print(time.strftime("%T"), output)
    if exit_code:
        raise RuntimeError(f"the command exited with {exit_code}")


def main() -> str | None:
    with Deployment() as deployment:
        nodes, queue = deployment.form_cluster(3), deployment.start_queue(5)
        history = History([node.url for node in nodes])
        send, urls = history.send_retried, ",".join(history.urls)
        send("PUT", "/listings", {"settings": {"number_of_shards": (shard_count := 2)}})
        send("PUT", "/_feed/audit", {"index": "listings", "origins": ORIGINS})
        send("PUT", "/_feed/sliced", {"index": "listings"})
        sink = {"type": "queue", "url": queue.url, "topic": "push"}
        send("PUT", "/_feed/push", {"index": "listings", "sink": sink, "origins": ORIGINS})
        for number in range(int(os.environ.get("RESTORE_COUNT", 2))):
            history.start_load()
            time.sleep(random.uniform(0.1, 0.6))
            queue.kill()
            inject_fault(nodes)
            time.sleep(2)
            directory = deployment.directory / f"backup-{number}"
            required_ids = set(history.writes)
            process = start_command("backup", directory, "--url", urls, "--threads", 1)
            time.sleep(random.uniform(0, 2))
            send("POST", "/listings/_reshard", {"number_of_shards": shard_count * 2})
            time.sleep(random.uniform(0, 3))
            inject_fault(nodes)
            require_success(process)
            queue.start().wait_for_port()
            history.stop_load()
            history.read_pages(2000)
            for name in history.events:
                send("DELETE", f"/_feed/{name}")
            send("DELETE", "/listings")
            shard_count = random.choice([1, 3, 5])
            process = start_command("restore", directory, "--url", urls, "--shards", shard_count)
            wait_until(
                lambda: call_api(nodes[0].url, "GET", "/_feed/sliced")[0] == 200, 90, "consumer"
            )
            time.sleep(random.uniform(0.2, 0.8))
            inject_fault(nodes)
            require_success(process)
            wait_for_green(nodes)
            history.remove_lost_writes()
            if missing_ids := required_ids - set(history.writes):
                return f"the backup lacks {len(missing_ids)} earlier writes"
            for name in history.events:
                send("POST", f"/_feed/{name}/_resolve?action=adopt")
                send("POST", f"/_feed/{name}/_resume")
        history.start_load()
        send("POST", "/listings/_reshard", {"number_of_shards": shard_count * 2})
        inject_fault(nodes)
        history.stop_load()
        while not history.read_pages(5000):
            pass
        wait_until(lambda: send("GET", "/_feed/push")["lag_events"] == 0, 90, "lag of 0")
        path = "/topics/push/events?limit=100000&offset="
        pushed = history.events["push"]
        while page := call_checked(queue.url, "GET", f"{path}{len(pushed)}")["events"]:
            pushed += page
        return history.find_violation()


run_reproduction(main)
