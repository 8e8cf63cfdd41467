"""clients-130 (K8): a restarted relay exits with "Kafka lost the marker", although Kafka lost none.

Three brokers; all topics have three replicas and min.insync.replicas=2. Broker 1 leads the cursor
topic, and loses its link to the controller. A relay appends its session record to the log of that
deposed leader, and is killed. The next relay aborts the transaction. The new leader receives the
marker, but broker 1 answers the DescribeProducers request.

Proxies choose the broker from which each Kafka client takes its metadata, which is otherwise
random. With --control, the relay that follows the kill takes none from broker 1. Needs
KAFKA_CLASSPATH; see kafka_support.py.
"""

import threading
from typing import Any

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents
from relay_skips_aborted_page_after_stale_producer_state import (
    BROKER_ADDRESSES,
    CONTROLLER_ADDRESS,
    METADATA,
    TOPIC_SETTINGS,
)

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main() -> str | None:
    link_is_cut = threading.Event()
    stale_client_prefixes: tuple[str, ...] = ()

    def start_proxy(node_id: int) -> None:
        def filter_request(api_key: int, client_id: str, *_: object) -> None:
            if node_id == 0:
                is_rejected = client_id in ("1", "raft-client-1")
            else:
                is_stale = client_id.startswith(stale_client_prefixes)
                is_rejected = api_key == METADATA and is_stale != (node_id == 1)
            if link_is_cut.is_set() and is_rejected:
                raise ConnectionResetError

        KafkaProxy(BASE_PORT + 80 + node_id, BASE_PORT + 70 + node_id, filter_request)

    def start_relay() -> Any:
        servers = ",".join(BROKER_ADDRESSES)
        return kafka.start_relay(cluster.urls, "events", "events", servers=servers)

    def wait_for_session_or_exit(relay: Any) -> None:
        wait_until(
            lambda: relay.poll() is not None or "relaying consumer" in relay.log_file.read_text(),
            150,
            "session or exit of the relay",
        )

    def read_cursor_segment(node_id: int) -> bytes:
        return (kafka.directory / f"data-{node_id}/events.cursors-0/{0:020}.log").read_bytes()

    start_proxy(0)
    listeners = {0: [f"advertised.listeners=CONTROLLER://{CONTROLLER_ADDRESS}"]}
    for node_id, address in enumerate(BROKER_ADDRESSES, 1):
        start_proxy(node_id)
        listeners[node_id] = [f"advertised.listeners=PLAINTEXT://{address}"]
    settings = [f"controller.quorum.voters=0@{CONTROLLER_ADDRESS}"]
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 3, settings=settings, settings_by_node=listeners) as kafka,
    ):
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        compacted_settings = ["cleanup.policy=compact", *TOPIC_SETTINGS]
        kafka.run_tool(
            *("create", "events", "2,3,1", *TOPIC_SETTINGS, "--"),
            *("create", "events.cursors", "1,2,3", *compacted_settings, "--"),
            *("create", "__transaction_state", "3,2,1", *compacted_settings),
        )
        relay = start_relay()
        wait_for_session_or_exit(relay)
        relay.terminate()
        relay.wait(60)
        event_ids = write_documents(url, "listings", 10)

        link_is_cut.set()
        wait_until(lambda: "Fencing broker 1" in kafka.read_log(0), 60, "fencing of broker 1")
        stale_client_prefixes = ("admin", "producer")
        relay = start_relay()
        wait_until(
            lambda: read_cursor_segment(1).count(b"events/session") > 1,
            60,
            "second session record on broker 1",
        )
        relay.kill()
        relay.wait(60)

        stale_client_prefixes = () if CONTROL else ("admin",)
        relay = start_relay()
        wait_for_session_or_exit(relay)
        exit_code, output = relay.poll(), relay.log_file.read_text()
        if exit_code is not None:
            stale_client_prefixes = ()
            link_is_cut.clear()
            wait_until(
                lambda: read_cursor_segment(1) == read_cursor_segment(2),
                60,
                "truncation of the cursor log on broker 1",
            )
            start_relay()
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 120, "lag of 0"
        )
        if any("find leader endpoint" in kafka.read_log(node_id) for node_id in (1, 2, 3)):
            raise RuntimeError("a broker lost a transaction marker, which is another defect")
        if difference := compare_events(event_ids, kafka.read_events("events")):
            return difference
        if exit_code is None:
            return None
        return f"no marker was lost, but exit code {exit_code}: {output.splitlines()[-1]}"


run_reproduction(main)
