"""B2, B3, B4, F4, F7, F8, F12, F14, K1: checks consumers that start at random times under node
faults, splits, rollovers, expiry and trims. A backup runs under load, and the consumers continue
after its restore.

--control omits the node faults. DURATION gives the seconds of faults, and SEED their order.
"""

import collections
import json
import os
import random
import shutil
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from clients_support import COMMAND_ENVIRONMENT

from cluster import (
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
DOCUMENT_COUNT = 6000
ALL_ORIGINS = ["client", "repair", "reshard", "rollover", "expiry"]


def drop_leading_task_copies(events: list[Json]) -> list[Json]:
    """Returns one document's events from its snapshot copy on, if only tasks' copies of the same
    version and source precede it. F12 orders that copy before edits, which those are not.
    """
    for index, event in enumerate(events):
        if event["origin"] not in ("reshard", "rollover", "snapshot") or any(
            event[f] != events[0][f] for f in ("version", "after")
        ):
            break
        if event["origin"] == "snapshot":
            return events[index:]
    return events


def check_consumer(consumer: Json, saved: dict[str, Json], reference: list[Json]) -> list[str]:
    """reference has every client and expiry event, in order per document."""
    problems: dict[str, list[Any]] = collections.defaultdict(list)
    expected, actual = collections.defaultdict(list), collections.defaultdict(list)
    for event in reference:
        expected[event["id"]].append(event)
    counts = collections.Counter(event["event_id"] for event in consumer["events"])
    problems["repeated"] = [event_id for event_id, count in counts.items() if count > 1]
    for event in consumer["events"]:
        actual[event["id"]].append(event)
        if event["origin"] not in [*consumer["origins"], consumer["start"]]:
            problems["wrong origin"].append(event)
        if saved.get(event["event_id"], {"end": 1e20})["end"] < event.get("caught_up_time", 0):
            problems["after caught_up"].append(event)
    problems["missing"] = [
        event_id
        for event_id, write in saved.items()
        if write["start"] > consumer["time"] and event_id not in counts
    ]
    for document_id, history in expected.items():
        events = actual[document_id]
        if any(a["seq_no"] >= b["seq_no"] for a, b in zip(events, events[1:], strict=False)):
            problems["wrong order"].append(events)
        changes = [event for event in events if event["op"] != "copy"]
        subscribed = [event for event in history if event["origin"] in consumer["origins"]]
        suffix = subscribed[len(subscribed) - len(changes) :]
        fields = ["event_id", "after", "before", "version", "op", "idempotency_key", "timestamp"]
        if [[e[f] for f in fields] for e in changes] != [[e[f] for f in fields] for e in suffix]:
            problems["no suffix of the history"].append(document_id)
        if consumer["start"] == "snapshot" and "expiry" in consumer["origins"]:
            source = None
            for index, event in enumerate(drop_leading_task_copies(events)):
                if event["origin"] == "snapshot":
                    if index > 0:
                        problems["late copy"].append(event)
                elif event["after" if event["op"] == "copy" else "before"] != source:
                    problems["broken chain"].append(event)
                source = event["after"]
            if source != history[-1]["after"]:
                problems["wrong mirror"].append(document_id)
    print(consumer["name"], len(consumer["events"]), "events")
    return [
        f"{consumer['name']}: {len(v)} {k}, such as {str(v[0])[:400]}"
        for k, v in problems.items()
        if v
    ]


def main() -> str | None:
    finished, drained, readable = (threading.Event() for _ in range(3))
    saved: dict[str, Json] = {}
    consumers: list[Json] = []
    problems: list[str] = []
    faults = random.Random(os.environ.get("SEED"))
    with Cluster(4, memory="5gb", cores=4) as cluster, ThreadPoolExecutor(64) as executor:
        network = Network(cluster)

        def send_retrying(method: str, path: str, body: Any = None) -> tuple[int, Json]:
            for _ in range(600):
                try:
                    status, response = send_request(
                        random.choice(cluster.urls), method, path, body, timeout=6
                    )
                    if status < 429:
                        return status, response
                except NETWORK_ERRORS:
                    pass
                time.sleep(0.1)
            raise TimeoutError(f"no conclusive response to {method} {path}")

        def write_bulk(document_ids: list[int]) -> None:
            items, start_time = [], time.time()
            for document_id in document_ids:
                action = random.choice(["index"] * 5 + ["update", "update", "create", "delete"])
                lifetime = random.choice([3, 9999, 9999, 9999])
                source = {
                    "p": random.randrange(10**9),
                    "ends": int((start_time + lifetime) * 1000),
                    "t": "x" * random.choice([9, 9, 900]),
                }
                lines: list[Json] = [
                    {action: {"_id": str(document_id), "idempotency_key": str(uuid.uuid4())}}
                ]
                if action != "delete":
                    lines.append({"doc": source} if action == "update" else source)
                items.append("".join(json.dumps(line) + "\n" for line in lines))
            while items:
                response = send_retrying(
                    "POST", "/listings/_bulk?timeout=3s", "".join(items).encode()
                )[1]
                results = [result for item in response["items"] for result in item.values()]
                for result in results:
                    if "_event_id" in result:
                        saved[result["_event_id"]] = {"start": start_time, "end": time.time()}
                items = [
                    item
                    for item, result in zip(items, results, strict=False)
                    if result["status"] >= 429
                ]

        def write_documents() -> None:
            while not finished.is_set():
                write_bulk(
                    [random.randrange(random.choice([20, DOCUMENT_COUNT])) for _ in range(10)]
                )
                time.sleep(0.06)

        def read_slice(consumer: Json, slice_id: int, slice_count: int) -> None:
            request: Json = {"slice": {"id": slice_id, "max": slice_count}}
            path, caught_up_time = f"/_feed/{consumer['name']}", 0.0
            while True:
                readable.wait()
                is_final, start_time = drained.is_set(), time.time()
                request.update(
                    max_events=random.choice([1, 70, 3000]), wait=random.choice(["0s", "300ms"])
                )
                status, page = send_retrying("POST", f"{path}/_read", request)
                if status != 200:
                    if not readable.is_set():
                        continue
                    if (
                        status == 400
                        and "another consumer" in str(page)
                        and not consumer.get("former_uuids")
                    ):
                        del request["cursor"]
                        continue
                    problems.append(f"{path}: a read got {status}: {page}")
                    return
                consumer["events"] += [
                    {**event, "caught_up_time": caught_up_time} for event in page["events"]
                ]
                request["cursor"] = page["cursor"]
                if random.random() < 0.3 and not consumer.get("skips_commits"):
                    status, response = send_retrying(
                        "POST", f"{path}/_commit", {"cursor": page["cursor"]}
                    )
                    if status != 200 and readable.is_set():
                        problems.append(f"{path}: a commit got {status}: {response}")
                if page["caught_up"]:
                    caught_up_time = start_time
                    if is_final:
                        return
                time.sleep(consumer.get("delay", 0.1))

        def create_consumer(start: str, is_push: bool, origins: list[str]) -> None:
            name = f"{'push' if is_push else 'pull'}-{start}-{len(consumers)}"
            start_time = time.time() - 0.5
            body: Json = {"index": "listings", "include_before": True, "origins": origins}
            body["start"] = int(start_time * 1000) if start == "time" else start
            if is_push:
                body["sink"] = {"type": "queue", "url": cluster.queue["url"], "topic": name}
            status, response = send_retrying("PUT", f"/_feed/{name}", body)
            if status != 200:
                print(name, status, str(response)[:200])
                return
            consumer = {
                **body,
                "name": name,
                "events": [],
                "time": start_time if start == "time" else time.time(),
            }
            consumers.append(consumer)
            slice_count = 0 if is_push else faults.choice([1, 3])
            readers.extend(
                executor.submit(read_slice, consumer, i, slice_count) for i in range(slice_count)
            )

        def run_command(*arguments: str) -> None:
            command = ["bin/cedarline", *arguments, "--url", ",".join(cluster.urls)]
            subprocess.run(command, env=COMMAND_ENVIRONMENT, check=True, timeout=200)

        def fetch_status(consumer: Json) -> Json:
            return send_retrying("GET", f"/_feed/{consumer['name']}")[1]

        def restore_backup() -> None:
            """Consumers lag at the backup, and receive a part of their backlog after it."""
            directory = str(cluster.directory / f"backup-{uuid.uuid4()}")
            run_command("backup", directory)
            for consumer in consumers[::2]:
                send_retrying("POST", f"/_feed/{consumer['name']}/_resume")
                if "sink" in consumer:
                    time.sleep(faults.uniform(0, 0.1))
                    send_retrying("POST", f"/_feed/{consumer['name']}/_pause")
            readable.clear()
            time.sleep(2)
            for consumer in consumers:
                send_retrying("DELETE", f"/_feed/{consumer['name']}")
            send_retrying("DELETE", "/listings")
            run_command("restore", directory, "--shards", str(faults.choice([1, 3, 5])))
            for consumer in consumers:
                consumer["former_uuids"] = fetch_status(consumer).get("former_uuids")
                send_retrying("POST", f"/_feed/{consumer['name']}/_resume")
            readable.set()

        settings = {
            "number_of_shards": 3,
            "feed.snapshot_window_bytes": "64kb",
            "feed.retention_bytes": "256kb",
            "expiry.field": "ends",
            "expiry.after": "1s",
            "expiry.interval": "1s",
        }
        mappings = {"properties": {"ends": {"type": "date"}}}
        send_checked(
            cluster.urls[0], "PUT", "/listings", {"settings": settings, "mappings": mappings}
        )
        readers: list[Any] = []
        readable.set()
        try:
            create_consumer("now", True, ALL_ORIGINS)
            create_consumer("now", False, ALL_ORIGINS)
            write_bulk(list(range(DOCUMENT_COUNT)))
            writers = [executor.submit(write_documents) for _ in range(4)]
            deadline, shard_count = time.monotonic() + int(os.environ.get("DURATION", 120)), 3
            while time.monotonic() < deadline:
                time.sleep(faults.uniform(0, 2))
                operation = faults.choice(["consumer", "consumer", "split", "rollover", "repair"])
                if operation == "consumer" and len(consumers) < 14:
                    start = faults.choice(["snapshot"] * 4 + ["now", "earliest", "time"])
                    create_consumer(
                        start,
                        faults.random() < 0.5,
                        faults.choice([ALL_ORIGINS, ["client", "expiry"], ["client"]]),
                    )
                elif operation == "split" and shard_count < 24:
                    if (
                        send_retrying(
                            "POST", "/listings/_reshard", {"number_of_shards": 2 * shard_count}
                        )[0]
                        < 409
                    ):
                        shard_count *= 2
                elif operation in ("rollover", "repair"):
                    send_retrying("POST", f"/listings/_{operation}")
                fault = (
                    None
                    if CONTROL
                    else faults.choice(["kill", "kill", "freeze", "cut", "wipe", None])
                )
                member = faults.choice([*cluster.nodes, cluster.queue])
                print(time.strftime("%T"), operation, fault, shard_count, len(saved))
                time.sleep(faults.uniform(0, 0.5))
                if fault == "kill":
                    cluster.kill(member)
                    cluster.restart(member)
                elif fault == "wipe" and member is not cluster.queue:
                    cluster.wait_for_green()
                    cluster.kill(member)
                    shutil.rmtree(member["command"][member["command"].index("--data") + 1])
                    cluster.restart(member)
                    cluster.wait_for_green()
                elif fault == "freeze":
                    cluster.pause(member, faults.uniform(1, 5))
                elif fault == "cut":
                    network.isolate_nodes([faults.randrange(4)], Network.BUFFERING)
                    time.sleep(faults.uniform(1, 5))
                    network.open_links()
            cluster.wait_for_green()
            send_checked(cluster.urls[0], "PUT", "/listings/_settings", {"expiry.after": "1000d"})
            for consumer in consumers:
                if consumer["start"] == "snapshot":
                    wait_until(
                        lambda consumer=consumer: (
                            (fetch_status(consumer)["snapshot"] or {}).get("state") == "completed"
                        ),
                        90,
                        f"snapshot of {consumer['name']}",
                    )
            time.sleep(8)
            for consumer in consumers:
                consumer.update(skips_commits=faults.random() < 0.5, delay=faults.choice([0.1, 4]))
                if "sink" in consumer:
                    send_retrying("POST", f"/_feed/{consumer['name']}/_pause")
            time.sleep(8)
            finished.set()
            for writer in writers:
                writer.result()
            restore_backup()
            for consumer in consumers:
                consumer.update(skips_commits=False, delay=0.05)
            if not CONTROL:
                cluster.kill(cluster.nodes[0])
                cluster.restart(cluster.nodes[0])
            write_bulk(list(range(1000)))
        finally:
            finished.set()
            drained.set()
            readable.set()
        for reader in readers:
            reader.result()
        for consumer in consumers:
            if "sink" in consumer:
                try:
                    wait_until(
                        lambda consumer=consumer: fetch_status(consumer)["lag_events"] == 0,
                        40,
                        "lag of 0",
                    )
                except TimeoutError:
                    problems.append(f"a sink does not drain: {fetch_status(consumer)}")
                path = f"/topics/{consumer['name']}/events?limit=10000&offset="
                while events := send_checked(
                    cluster.queue["url"], "GET", f"{path}{len(consumer['events'])}"
                )["events"]:
                    consumer["events"] += events
        reference = [
            event for event in consumers[0]["events"] if event["origin"] in ("client", "expiry")
        ]
        print(
            collections.Counter((event["origin"], event["op"]) for event in consumers[0]["events"])
        )
        if {
            event["event_id"] for event in reference if event["origin"] == "client"
        } != saved.keys():
            problems.append("the first consumer differs from the acknowledged writes")
        if (
            len(
                {frozenset(event["event_id"] for event in each["events"]) for each in consumers[:2]}
            )
            > 1
        ):
            problems.append("the first two consumers have different events")
        for consumer in consumers:
            problems += check_consumer(consumer, saved, reference)
        return "\n".join(problems) or None


if __name__ == "__main__":
    run_reproduction(main)
