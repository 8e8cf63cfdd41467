"""Runs the Java client, FeedProcessor slices, feed tail, a queue sink and two relays on one topic
under faults.

Options: --secure (TLS and an API key; no cut links), --kafka-faults (faults only on Kafka and the
relays), --control (no faults). DURATION gives the seconds of faults.
"""

import collections
import http.client
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import time
from urllib.parse import urlsplit

from clients_support import COMMAND_ENVIRONMENT, SUPPORT_DIRECTORY, find_java, read_classpath
from kafka_support import Kafka

from cluster import CONTROL, Cluster, Network, run_reproduction, wait_until

SECURE, KAFKA_FAULTS = "--secure" in sys.argv, "--kafka-faults" in sys.argv


def main():
    problems, children = [], []
    with (
        Cluster(3, memory="3gb", cores=3, options=["--secure"] if SECURE else []) as cluster,
        Kafka(cluster.directory, 3 if KAFKA_FAULTS else 1) as kafka,
    ):
        security = cluster.directory / "data" / "security"
        network = None if SECURE or KAFKA_FAULTS else Network(cluster)

        def send(method, path, body=None, url=None, key_name="admin"):
            address, headers = (
                urlsplit(url or random.choice(cluster.urls)).netloc,
                {"Content-Type": "application/json"},
            )
            connection = http.client.HTTPConnection(address, timeout=40)
            if SECURE:
                connection = http.client.HTTPSConnection(
                    address,
                    timeout=40,
                    context=ssl.create_default_context(cafile=security / "ca.crt"),
                )
                headers["Authorization"] = (
                    "ApiKey " + (security / f"{key_name}.apikey").read_text().strip()
                )
            connection.request(method, path, body and json.dumps(body), headers)
            return json.loads(connection.getresponse().read())

        send("PUT", "/listings", {"settings": {"number_of_shards": 2}})
        for name in ("reference", "processor", "tail", "relay-a", "relay-b"):
            send(
                "PUT", f"/_feed/{name}", {"index": "listings", "include_before": name == "relay-b"}
            )
        sink = {"type": "queue", "url": cluster.queue["url"], "topic": "push"}
        options, java_arguments = [], []
        if SECURE:
            sink["api_key"] = (security / "queue-writer.apikey").read_text().strip()
            api_key = send(
                "PUT", "/_security/api_keys/shop", {"roles": ["write", "feed"], "consumers": ["*"]}
            )["api_key"]
            (cluster.directory / "key").write_text(api_key)
            options = [
                "--ca-certificate",
                str(security / "ca.crt"),
                "--api-key-file",
                str(cluster.directory / "key"),
            ]
            java_arguments = [str(security / "ca.crt"), api_key]
        send("PUT", "/_feed/push", {"index": "listings", "sink": sink})
        relays = {}

        def start_relay(name):
            relays[name] = kafka.start_relay(
                cluster.urls, name, "events", "--partitions", "6", *options
            )

        def restart_exited_relays():
            for name, relay in list(relays.items()):
                if relay.poll() is not None:
                    problems.append(
                        f"{name} exited with {relay.poll()}: {relay.log_file.name} "
                        f"{relay.log_file.read_text()[-400:]}"
                    )
                    print(problems[-1])
                    start_relay(name)

        for name in ("relay-a", "relay-b"):
            start_relay(name)
            wait_until(
                lambda name=name: "relaying" in relays[name].log_file.read_text(),
                90,
                "relay session",
            )
        try:
            children.append(
                subprocess.Popen(
                    [
                        find_java(),
                        "-Xmx400m",
                        "-cp",
                        read_classpath(),
                        str(SUPPORT_DIRECTORY / "ClientWorkload.java"),
                        ",".join(cluster.urls),
                        str(cluster.directory / "stop"),
                        *java_arguments,
                    ],
                    stdout=open(cluster.directory / "history", "w"),
                    stderr=cluster.log,
                )
            )
            children.append(
                subprocess.Popen(
                    [
                        "bin/cedarline",
                        "feed",
                        "tail",
                        "tail",
                        "--commit",
                        "--url",
                        ",".join(cluster.urls),
                        *options,
                    ],
                    stdout=open(cluster.directory / "tail", "w"),
                    stderr=cluster.log,
                    env=COMMAND_ENVIRONMENT,
                )
            )
            deadline, shard_count = time.monotonic() + int(os.environ.get("DURATION", 180)), 2
            faults = (
                [
                    "broker-kill",
                    "broker-kill",
                    "broker-pause",
                    "brokers-kill",
                    "relay-kill",
                    "relay-pause",
                    "broker-stop",
                ]
                if KAFKA_FAULTS
                else ["kill", "kill", "kill-all", "pause", "queue-kill", "relay-kill", "reshard"]
                + ["cut"] * 3 * bool(network)
            )
            while time.monotonic() < deadline:
                time.sleep(random.uniform(4, 8))
                restart_exited_relays()
                fault, broker_id, name = (
                    None if CONTROL else random.choice(faults),
                    random.randint(1, 3),
                    random.choice(list(relays)),
                )
                print(time.strftime("%T"), fault, broker_id, name)
                if fault in ("kill", "kill-all", "queue-kill"):
                    members = {
                        "kill": [cluster.nodes[broker_id - 1]],
                        "kill-all": cluster.nodes,
                        "queue-kill": [cluster.queue],
                    }[fault]
                    for member in members:
                        cluster.kill(member)
                    for member in members:
                        cluster.restart(member)
                    time.sleep(3)
                elif fault == "pause":
                    cluster.pause(cluster.nodes[broker_id - 1], random.uniform(1, 8))
                elif fault == "cut":
                    network.isolate_nodes(
                        [broker_id - 1], random.choice([Network.BUFFERING, Network.RESETTING])
                    )
                    time.sleep(random.uniform(2, 8))
                    network.open_links()
                elif fault == "reshard" and shard_count < 16:
                    try:
                        shard_count *= (
                            2
                            if "task"
                            in send(
                                "POST", "/listings/_reshard", {"number_of_shards": shard_count * 2}
                            )
                            else 1
                        )
                    except OSError:
                        pass
                elif fault == "relay-kill":
                    relays[name].kill()
                    start_relay(name)
                elif fault == "relay-pause":
                    cluster.pause({"pid": relays[name].pid}, random.choice([3, 32]))
                elif fault == "broker-pause":
                    cluster.pause(
                        {"pid": kafka.processes[broker_id].pid}, random.choice([5, 14, 25])
                    )
                elif fault in ("broker-kill", "brokers-kill", "broker-stop"):
                    broker_ids = [1, 2, 3] if fault == "brokers-kill" else [broker_id]
                    for each in broker_ids:
                        kafka.stop_node(
                            each, signal.SIGTERM if fault == "broker-stop" else signal.SIGKILL
                        )
                    time.sleep(random.choice([0, 10]))
                    for each in broker_ids:
                        kafka.start_node(each)
                    time.sleep(12)
            (cluster.directory / "stop").touch()
            wait_until(
                lambda: all(send("GET", "/", url=url) for url in cluster.urls),
                120,
                "response from every node",
            )
            wait_until(
                lambda: "DONE" in (cluster.directory / "history").read_text(),
                60,
                "end of the writers",
            )
            for name in ("processor", "tail", "push", "relay-a", "relay-b"):
                try:
                    wait_until(
                        lambda name=name: send("GET", f"/_feed/{name}").get("lag_events") == 0,
                        70,
                        f"drain of {name}",
                    )
                except TimeoutError as error:
                    problems.append(str(error))
            restart_exited_relays()
        finally:
            for child in children:
                child.kill()
        reference, request, pushed, page = [], {"max_events": 10000}, [], {}
        while not reference or not page["caught_up"]:
            page = send("POST", "/_feed/reference/_read", request)
            reference += page["events"]
            request["cursor"] = page["cursor"]
        while events := send(
            "GET",
            f"/topics/push/events?offset={len(pushed)}&limit=10000",
            url=cluster.queue["url"],
            key_name="queue-reader",
        )["events"]:
            pushed += events
        lines, records = (
            (cluster.directory / "history").read_text().splitlines(),
            kafka.read_events("events"),
        )
        problems += [line for line in lines if line.startswith("ERROR")][:5]
        feeds = {
            "processor": [json.loads(line[6:]) for line in lines if line.startswith("EVENT")],
            "push": pushed,
            "tail": [json.loads(line) for line in open(cluster.directory / "tail")],
            "relay-a": [each for each in records if "before" not in each],
            "relay-b": [each for each in records if "before" in each],
        }

        def order_by_document(events):
            return [event["event_id"] for event in sorted(events, key=lambda event: event["id"])]

        problems += [
            f"{name} differs: {len(events)} of {len(reference)} events"
            for name, events in feeds.items()
            if order_by_document(events) != order_by_document(reference)
        ]
        events_by_key, last_sequences, counts = (
            collections.defaultdict(list),
            {},
            collections.Counter(),
        )
        for event in reference:
            events_by_key[event["idempotency_key"]].append(event)
        for _, key, result, detail, bulk, _ in (
            line.split() for line in lines if line.startswith("WRITE")
        ):
            events = events_by_key[key]
            counts[result, "" if result == "Saved" else detail, len(events)] += 1
            if (
                len(events) > 1
                or result != "Unknown"
                and [event["event_id"] for event in events] != [detail] * (result == "Saved")
            ):
                problems.append(f"{result} {detail} has {len(events)} events")
            for event in events:
                if last_sequences.get((bulk, event["id"]), -1) > event["seq_no"]:
                    problems.append(f"bulk {bulk} is reordered for {event['id']}")
                last_sequences[bulk, event["id"]] = event["seq_no"]
        print(len(reference), "events", dict(counts), cluster.directory)
    return "; ".join(problems[:10]) or None


run_reproduction(main)
