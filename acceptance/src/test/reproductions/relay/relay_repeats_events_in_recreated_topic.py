"""K8, K10: once its topic has been recreated, a relay repeats the page whose cursor lost its
marker.

The empty topic is deleted and created again while the relay is idle. Later, the relay and the
cursor topic's broker are killed just before a commit marker. --control does not recreate the topic.
"""

import threading

from connectors_support import create_index
from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import (
    BASE_PORT,
    CONTROL,
    run_reproduction,
    send_checked,
    start_single_node,
    wait_until,
)

WRITE_TXN_MARKERS = 27


def main():
    kills_broker = threading.Event()

    def kill_broker_before_marker(api_key, *_):
        if api_key == WRITE_TXN_MARKERS and kills_broker.is_set():
            kills_broker.clear()
            relay.kill()
            kafka.stop_node(2)

    def wait_for_relay():
        wait_until(
            lambda: relay.poll() or send_checked(url, "GET", "/_feed/listings")["lag_events"] == 0,
            180,
            "lag of 0",
        )

    KafkaProxy(BASE_PORT + 82, BASE_PORT + 72, kill_broker_before_marker)
    listeners = {2: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 82}"]}
    with (
        start_single_node() as cluster,
        Kafka(cluster.directory, 2, settings_by_node=listeners) as kafka,
    ):
        url = cluster.urls[0]
        create_index(url, "listings")
        kafka.run_tool(
            *("create", "events", "1", "--"),
            *("create", "events.cursors", "2", "cleanup.policy=compact", "--"),
            *("create", "__transaction_state", "1", "cleanup.policy=compact"),
        )
        relay = kafka.start_relay([url], "listings", "events")
        wait_until(lambda: "relaying" in relay.log_file.read_text(), 120, "start of the relay")
        if not CONTROL:
            kafka.run_tool("delete", "events", "--", "create", "events", "1")
        event_ids = write_documents(url, "listings", 3)
        wait_for_relay()
        kills_broker.set()
        event_ids += write_documents(url, "listings", 10)
        wait_until(lambda: "find leader endpoint" in kafka.read_log(1), 120, "lost marker")
        kafka.start_node(2)
        relay = kafka.start_relay([url], "listings", "events")
        event_ids += write_documents(url, "listings", 5)
        wait_for_relay()
        print(*[line[:220] for line in relay.log_file.read_text().splitlines()][-6:], sep="\n")
        print(f"the relay's exit code is {relay.poll()}")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
