"""K8, known bug J7, on real brokers: a lost commit marker and a later abort discard committed
events.

Broker 2 has the only replica of the event topic, and is killed between a transaction's records and
its commit marker. After its restart, the relay is killed inside its next transaction, and started
again. --control omits the relay's kill. Needs KAFKA_CLASSPATH, with Kafka 4.4.0; see
kafka_support.py.
"""

import threading

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

PRODUCE, END_TXN, WRITE_TXN_MARKERS = 0, 26, 27


def main(expires_records=False):
    kills_broker, kills_relay = threading.Event(), threading.Event()
    has_new_events = threading.Event()

    def kill_relay_before_commit(api_key, *_):
        if api_key == END_TXN and kills_relay.is_set() and has_new_events.is_set():
            kills_relay.clear()
            relay.kill()
            raise ConnectionResetError

    def kill_broker_before_marker(api_key, *_):
        if api_key == PRODUCE and kills_relay.is_set():
            has_new_events.set()
        if api_key == WRITE_TXN_MARKERS and kills_broker.is_set():
            kills_broker.clear()
            kafka.stop_node(2)

    KafkaProxy(BASE_PORT + 81, BASE_PORT + 71, kill_relay_before_commit)
    KafkaProxy(BASE_PORT + 82, BASE_PORT + 72, kill_broker_before_marker)
    listeners = {
        node_id: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 80 + node_id}"]
        for node_id in (1, 2)
    }
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 2, settings_by_node=listeners) as kafka,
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
        kills_broker.set()
        event_ids = write_documents(url, "listings", 10)
        relay = kafka.start_relay(cluster.urls, "events", "events")
        wait_until(lambda: "find leader endpoint" in kafka.read_log(1), 120, "lost marker")
        if not CONTROL:
            kills_relay.set()
        kafka.start_node(2)
        wait_until(
            lambda: kafka.read_log(2).count("Kafka Server started") == 2, 120, "restart of broker 2"
        )
        event_ids += write_documents(url, "listings", 5)
        if not CONTROL:
            relay.wait(60)
            if expires_records:
                kafka.run_tool("expire", "events")
            relay = kafka.start_relay(cluster.urls, "events", "events")
        wait_until(
            lambda: relay.poll() or send_checked(url, "GET", "/_feed/events")["lag_events"] == 0,
            120,
            "lag of 0",
        )
        print(*(each.log_file.read_text() for each in kafka.relays), sep="---\n")
        return compare_events(event_ids, kafka.read_events("events"))


if __name__ == "__main__":
    run_reproduction(main)
