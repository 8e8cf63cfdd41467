"""K8: checks two consumers' relays on one topic under kills and pauses, with frequent compaction of
the cursor topic, expiring producer ids, and compressed batches that must be split.

--control runs without faults. DURATION gives the seconds of faults. Needs KAFKA_CLASSPATH.
"""

import json
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kafka_support import Kafka, compare_events

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

NAMES = ["first", "second"]
BROKER_SETTINGS = [
    "log.cleaner.backoff.ms=200",
    "transaction.abort.timed.out.transaction.cleanup.interval.ms=500",
    "producer.id.expiration.ms=3000",
    "producer.id.expiration.check.interval.ms=500",
]
CURSOR_SETTINGS = {"segment.ms": 500, "min.cleanable.dirty.ratio": 0, "delete.retention.ms": 2000}


def main() -> str | None:
    finished = threading.Event()
    event_ids: list[str] = []
    problems = []
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 1, settings=BROKER_SETTINGS) as kafka,
        ThreadPoolExecutor() as executor,
    ):
        url, config_file = cluster.urls[0], cluster.directory / "kafka.properties"

        def write_documents() -> None:
            while not finished.wait(0.03):
                text = os.urandom if time.time() % 6 < 2 else bytes
                body = "".join(
                    json.dumps({"index": {"_index": name, "_id": f"{name}{random.randrange(50)}"}})
                    + f'\n{{"text": "{text(1500).hex()}"}}\n'
                    for name in NAMES * 4
                )
                items = send_checked(url, "POST", "/_bulk", body.encode())["items"]
                event_ids.extend(item["index"]["_event_id"] for item in items)

        def start_relay(name: str) -> subprocess.Popen[bytes]:
            consumer_uuid = send_checked(url, "GET", f"/_feed/{name}")["uuid"]
            options = [f"--kafka-config={config_file}", f"--accept-consumer={consumer_uuid}"]
            return kafka.start_relay([url], name, "events", *options)

        def restart_exited_relays() -> None:
            for name, relay in relays.items():
                if relay.poll() is not None:
                    last_line = relay.log_file.read_text().splitlines()[-1]
                    problems.append(f"a relay exited with {relay.returncode}: {last_line}")
                    print(problems[-1])
                    relays[name] = start_relay(name)

        def is_drained() -> bool:
            consumers = send_checked(url, "GET", "/_feed")["consumers"]
            return all(consumer["lag_events"] == 0 for consumer in consumers)

        config_file.write_text("compression.type=zstd\ntransaction.timeout.ms=4000\n")
        kafka.run_tool(
            "create events 1/1/1/1 max.message.bytes=30000",
            "-- create events.cursors 1 cleanup.policy=compact",
            *(f"{key}={value}" for key, value in CURSOR_SETTINGS.items()),
        )
        for name in NAMES:
            definition = {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": False}}
            send_checked(url, "PUT", f"/{name}", definition)
            send_checked(url, "PUT", f"/_feed/{name}", {"index": name})
        relays = {name: start_relay(name) for name in NAMES}
        writer = executor.submit(write_documents)
        deadline = time.monotonic() + int(os.environ.get("DURATION", 120))
        try:
            while time.monotonic() < deadline:
                time.sleep(random.uniform(1, 4))
                restart_exited_relays()
                name = random.choice(NAMES)
                kinds = [*["kill", "terminate", "freeze"] * 3, "kill-broker", "freeze-broker"]
                fault = None if CONTROL else random.choice(kinds)
                print(time.strftime("%T"), fault, name)
                match fault:
                    case "kill" | "terminate":
                        relay = relays[name]
                        relay.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                        relay.wait()
                        relays[name] = start_relay(name)
                    case "freeze":
                        cluster.pause({"pid": relays[name].pid}, random.choice([2, 5, 10]))
                    case "kill-broker":
                        kafka.stop_node(1)
                        kafka.start_node(1)
                        time.sleep(12)
                    case "freeze-broker":
                        cluster.pause({"pid": kafka.processes[1].pid}, 6)
        finally:
            finished.set()
        writer.result()
        time.sleep(5)
        restart_exited_relays()
        try:
            wait_until(is_drained, 60, "lag of 0")
        except TimeoutError:
            problems.append("the relays do not drain their feeds")
        events = kafka.read_events("events")
        if difference := compare_events(event_ids, events):
            problems.append(difference)
        sequences: dict[str, list[int]] = {}
        for event in events:
            sequences.setdefault(event["id"], []).append(event["seq_no"])
        if any(numbers != sorted(numbers) for numbers in sequences.values()):
            problems.append("a document's events are out of order")
        return "; ".join(problems) or None


run_reproduction(main)
