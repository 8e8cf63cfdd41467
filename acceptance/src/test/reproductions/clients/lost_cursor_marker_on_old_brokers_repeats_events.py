"""J7 (K8): on Kafka 2.4, the relay does not notice that a cursor lacks its commit marker. An abort
discards that cursor, and once its events have expired, the next session writes them again.

A proxy acknowledges the marker without forwarding it. --control forwards it. Needs
OLD_KAFKA_CLASSPATH; see kafka_support.py.
"""

import socket
import struct
import threading

from kafka_support import KafkaProxy, OldKafka, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

PRODUCE, WRITE_TXN_MARKERS = 0, 27
CURSOR_TOPIC = "events.cursors"


def encode_marker_response(client_id: str, frame: bytes) -> bytes:
    """Returns a success for frame, a WriteTxnMarkers v0 request for partition 0 of CURSOR_TOPIC."""
    correlation_id = frame[8:12]
    count_and_producer_id = frame[14 + len(client_id) :][:12]
    topic = struct.pack(">ih", 1, len(CURSOR_TOPIC)) + CURSOR_TOPIC.encode()
    payload = correlation_id + count_and_producer_id + topic + struct.pack(">iih", 1, 0, 0)
    return struct.pack(">i", len(payload)) + payload


def main() -> str | None:
    loss_is_armed, drops_marker, kills_relay = (threading.Event() for _ in range(3))

    def filter_request(
        api_key: int, client_id: str, frame: bytes, inbound: socket.socket, _: socket.socket
    ) -> bool:
        if api_key == PRODUCE and kills_relay.is_set():
            kills_relay.clear()
            relay.kill()
            raise ConnectionResetError
        if api_key == WRITE_TXN_MARKERS and drops_marker.is_set():
            drops_marker.clear()
            kills_relay.set()
            if not CONTROL:
                inbound.sendall(encode_marker_response(client_id, frame))
                return False
        return True

    def arm_marker_loss(api_key: int, *_: object) -> None:
        if api_key == PRODUCE and loss_is_armed.is_set():
            loss_is_armed.clear()
            drops_marker.set()

    def wait_for_drain() -> None:
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 120, "lag of 0"
        )

    listeners = {}
    for node_id, on_request in {1: arm_marker_loss, 2: filter_request}.items():
        port = BASE_PORT + 80 + node_id
        KafkaProxy(port, BASE_PORT + 70 + node_id, on_request)
        listeners[node_id] = [f"advertised.listeners=PLAINTEXT://127.0.0.1:{port}"]
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        OldKafka(cluster.directory, 2, settings_by_node=listeners) as kafka,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool(
            *("create", "events", "1", "--"),
            *("create", CURSOR_TOPIC, "2", "cleanup.policy=compact", "--"),
            *("create", "__transaction_state", "1", "cleanup.policy=compact"),
        )
        event_ids = write_documents(url, "listings", 10)
        relay = kafka.start_relay(cluster.urls, "events", "events")
        wait_for_drain()
        loss_is_armed.set()
        event_ids += write_documents(url, "listings", 10)
        wait_until(lambda: kills_relay.is_set() or relay.poll(), 60, "commit marker of the cursor")
        event_ids += write_documents(url, "listings", 5)
        relay.wait(60)
        events = kafka.read_events("events")
        kafka.run_tool("expire", "events")
        kafka.start_relay(cluster.urls, "events", "events")
        wait_for_drain()
        print(*(each.log_file.read_text() for each in kafka.relays), sep="---\n")
        return compare_events(event_ids, events + kafka.read_events("events"))


run_reproduction(main)
