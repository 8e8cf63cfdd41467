"""relay-1 (K8): Kafka loses a commit marker while the relay is down. An operator aborts the open
transaction, and its records expire. The relay must not regard them as delivered. If it exits and
asks, the script chooses the replay.

--control omits the expiry. Needs KAFKA_CLASSPATH, with Kafka 4.4.0; see kafka_support.py.
"""

import re
import threading

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

PRODUCE, WRITE_TXN_MARKERS = 0, 27


def main() -> str | None:
    has_events = threading.Event()

    def kill_before_marker(api_key: int, _: str, frame: bytes, *__: object) -> None:
        if api_key == PRODUCE and b"price" in frame:
            has_events.set()
        if api_key == WRITE_TXN_MARKERS and has_events.is_set() and first_relay.poll() is None:
            first_relay.kill()
            first_relay.wait()
            kafka.stop_node(2)

    KafkaProxy(BASE_PORT + 82, BASE_PORT + 72, kill_before_marker)
    listeners = {2: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 82}"]}
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 2, settings_by_node=listeners) as kafka,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool(
            "create events 2",
            "-- create events.cursors 1 cleanup.policy=compact",
            "-- create __transaction_state 1 cleanup.policy=compact",
        )
        event_ids = write_documents(url, "listings", 10)
        first_relay = kafka.start_relay(cluster.urls, "events", "events")
        wait_until(lambda: "find leader endpoint" in kafka.read_log(1), 120, "lost marker")
        kafka.start_node(2)
        wait_until(
            lambda: kafka.read_log(2).count("Kafka Server started") == 2, 120, "restart of broker 2"
        )
        kafka.run_tool("abort", "events")
        if not CONTROL:
            kafka.run_tool("expire", "events")
        second_relay = kafka.start_relay(cluster.urls, "events", "events")

        def has_no_lag() -> bool:
            return send_checked(url, "GET", "/_feed/events")["lag_events"] == 0

        wait_until(lambda: has_no_lag() or second_relay.poll() is not None, 120, "lag of 0 or exit")
        if not CONTROL and second_relay.poll() is not None:
            option = re.findall(r"--replay-page \d+", second_relay.log_file.read_text())[0]
            kafka.start_relay(cluster.urls, "events", "events", *option.split())
        wait_until(has_no_lag, 120, "lag of 0")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
