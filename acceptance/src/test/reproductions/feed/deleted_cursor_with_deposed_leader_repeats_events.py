"""clients-1 (K8, K12): a relay without a cursor takes a deposed leader's empty log for the event
topic's, so it starts without --accept-consumer and repeats events.

Broker 1 loses its link to the controller before the topic's first record. The relay is killed after
a commit in Kafka, and its cursor topic is recreated. Proxies choose the broker from which each
client takes its metadata. --control never chooses broker 1. Needs KAFKA_CLASSPATH.
"""

import threading

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents
from relay_skips_aborted_page_after_stale_producer_state import (
    BROKER_ADDRESSES,
    CONTROLLER_ADDRESS,
    TOPIC_SETTINGS,
)

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

METADATA, END_TXN = 3, 26
COMPACTED_SETTINGS = ["cleanup.policy=compact", *TOPIC_SETTINGS]
CREATE_CURSOR_TOPIC = ["create", "events.cursors", "2,3,1", *COMPACTED_SETTINGS]


def main() -> str | None:
    link_is_cut, choice_is_forced = threading.Event(), threading.Event()

    def create_filter(node_id: int):
        def filter_request(api_key: int, client_id: str, *_: object) -> None:
            if not link_is_cut.is_set():
                return
            if node_id == 0 and client_id in ("1", "raft-client-1"):
                raise ConnectionResetError
            uses_deposed_broker = choice_is_forced.is_set() and client_id.startswith("admin")
            if api_key == METADATA and uses_deposed_broker != (node_id == 1):
                raise ConnectionResetError
            if api_key == END_TXN and len(kafka.relays) == 1 and b"price" in segment.read_bytes():
                kafka.relays[0].kill()

        return filter_request

    def start_relay():
        servers = ",".join(BROKER_ADDRESSES)
        return kafka.start_relay(cluster.urls, "events", "events", servers=servers)

    listeners = {0: [f"advertised.listeners=CONTROLLER://{CONTROLLER_ADDRESS}"]}
    for node_id, address in enumerate(BROKER_ADDRESSES, 1):
        listeners[node_id] = [f"advertised.listeners=PLAINTEXT://{address}"]
    for node_id in listeners:
        KafkaProxy(BASE_PORT + 80 + node_id, BASE_PORT + 70 + node_id, create_filter(node_id))
    settings = [f"controller.quorum.voters=0@{CONTROLLER_ADDRESS}"]
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 3, settings=settings, settings_by_node=listeners) as kafka,
    ):
        url, segment = cluster.urls[0], kafka.directory / f"data-2/events-0/{0:020}.log"
        kafka.bootstrap_servers = BROKER_ADDRESSES[1]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool(
            *("create", "events", "1,2,3", *TOPIC_SETTINGS, "--"),
            *("create", "__transaction_state", "3,2,1", *COMPACTED_SETTINGS, "--"),
            *CREATE_CURSOR_TOPIC,
        )
        link_is_cut.set()
        wait_until(lambda: "Fencing broker 1" in kafka.read_log(0), 60, "fencing of broker 1")
        event_ids = write_documents(url, "listings", 10)
        start_relay().wait(150)
        if difference := compare_events(event_ids, kafka.read_events("events")):
            raise RuntimeError(f"the first relay did not commit its page: {difference}")
        kafka.run_tool("delete", "events.cursors", "--", *CREATE_CURSOR_TOPIC)

        if not CONTROL:
            choice_is_forced.set()
        relay = start_relay()
        wait_until(
            lambda: relay.poll() or "relaying consumer" in relay.log_file.read_text(),
            150,
            "session or exit of the relay",
        )
        print(relay.log_file.read_text()[-1500:])
        if relay.poll() == 1 and "--accept-consumer" in relay.log_file.read_text():
            return None
        link_is_cut.clear()
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 150, "lag of 0"
        )
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
