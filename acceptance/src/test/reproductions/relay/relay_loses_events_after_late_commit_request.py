"""K8: on Kafka with transaction.version below 2 (every 3.x broker), one late EndTxn request loses a
page of events.

The relay's connection to its transaction coordinator is reset while a commit request is delayed in
a proxy. The producer resends the commit and begins the next transaction. The delayed request
arrives when that transaction has its cursor record but not yet its events, and commits it.
--control drops the delayed request instead;
--transaction-version-2 delivers it to a cluster with Kafka 4's default. Needs KAFKA_CLASSPATH; see
kafka_support.py.
"""

import socket
import sys
import threading
import time

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

PRODUCE, END_TXN = 0, 26
BROKER_PORTS = {1: BASE_PORT + 71, 2: BASE_PORT + 72}
PROXY_PORTS = {1: BASE_PORT + 81, 2: BASE_PORT + 82}


def main():
    fault_is_armed, delayed_frames = threading.Event(), []

    def delay_commit(api_key, _, frame, *__):
        if api_key == END_TXN and fault_is_armed.is_set():
            fault_is_armed.clear()
            delayed_frames.append(frame)
            raise ConnectionResetError

    def deliver_commit_before_events(api_key, *_):
        if api_key == PRODUCE and delayed_frames:
            frame = delayed_frames.pop()
            time.sleep(1)
            if not CONTROL:
                with socket.create_connection(("127.0.0.1", BROKER_PORTS[1])) as connection:
                    connection.sendall(frame)
                    connection.recv(1024)
            time.sleep(1)

    KafkaProxy(PROXY_PORTS[1], BROKER_PORTS[1], delay_commit)
    KafkaProxy(PROXY_PORTS[2], BROKER_PORTS[2], deliver_commit_before_events)
    listeners = {
        node_id: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{port}"]
        for node_id, port in PROXY_PORTS.items()
    }
    format_options = (
        [] if "--transaction-version-2" in sys.argv else ["--feature", "transaction.version=0"]
    )
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(
            cluster.directory, 2, settings_by_node=listeners, format_options=format_options
        ) as kafka,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool(
            "create",
            "events",
            "2",
            "--",
            "create",
            "events.cursors",
            "1",
            "cleanup.policy=compact",
            "--",
            "create",
            "__transaction_state",
            "1",
            "cleanup.policy=compact",
        )
        relay = kafka.start_relay(cluster.urls, "events", "events")
        wait_until(lambda: "relaying consumer" in relay.log_file.read_text(), 120, "relay session")
        event_ids = []
        for round_index in range(4):
            if round_index == 1:
                fault_is_armed.set()
            event_ids += write_documents(url, "listings", 100)
            wait_until(
                lambda: (
                    kafka.relays[-1].poll()
                    or send_checked(url, "GET", "/_feed/events")["lag_events"] == 0
                ),
                90,
                "lag of 0",
            )
        log = kafka.relays[-1].log_file.read_text()
        print(log)
        difference = compare_events(event_ids, kafka.read_events("events"))
        return difference and f"{difference}; the relay's last message: {log.splitlines()[-1]}"


if __name__ == "__main__":
    run_reproduction(main)
