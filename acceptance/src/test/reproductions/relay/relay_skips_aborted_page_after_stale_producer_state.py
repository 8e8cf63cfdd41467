"""K8, B5: a restarted relay takes an aborted transaction for committed, and skips its events, if a
deposed broker answers its DescribeProducers request. Kafka loses no marker and no record.

Three brokers; all topics have three replicas and min.insync.replicas=2. Broker 1 leads an event
partition, and loses its link to the controller during a transaction. That transaction commits under
the new leader, but stays open in the log of broker 1. The relay is later killed before a commit,
and restarted.

Proxies choose the moments of the two faults, and the broker from which each Kafka client takes its
metadata, which is otherwise random. With --random they do neither: writes
are continuous, and the relay is killed at random moments. --control leaves the controller link
intact. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import contextlib
import random
import sys
import threading
import time
from typing import Any

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

METADATA, END_TXN = 3, 26
IS_RANDOM = "--random" in sys.argv
RANDOM_SECONDS = 240
TOPIC_SETTINGS = ["min.insync.replicas=2", "unclean.leader.election.enable=false"]
CONTROLLER_ADDRESS = f"127.0.0.1:{BASE_PORT + 80}"
BROKER_ADDRESSES = [f"127.0.0.1:{BASE_PORT + offset}" for offset in (81, 82, 83)]


def main() -> str | None:
    link_is_cut, choice_is_forced = threading.Event(), threading.Event()
    cut_is_armed, kill_is_armed = threading.Event(), threading.Event()
    event_ids: list[str] = []

    def depose_broker() -> None:
        if not CONTROL:
            link_is_cut.set()
            wait_until(lambda: "Fencing broker 1" in kafka.read_log(0), 60, "fencing of broker 1")

    def filter_controller_request(_api_key: int, client_id: str, *_: object) -> None:
        if link_is_cut.is_set() and client_id in ("1", "raft-client-1"):
            raise ConnectionResetError

    def filter_deposed_request(api_key: int, client_id: str, *_: object) -> None:
        is_forced = choice_is_forced.is_set() and client_id.startswith("admin")
        if api_key == METADATA and link_is_cut.is_set() and not is_forced and not IS_RANDOM:
            raise ConnectionResetError

    def filter_broker_request(api_key: int, client_id: str, *_: object) -> None:
        if api_key == METADATA and choice_is_forced.is_set() and client_id.startswith("admin"):
            raise ConnectionResetError
        if api_key == END_TXN and cut_is_armed.is_set():
            cut_is_armed.clear()
            depose_broker()
            time.sleep(1)
        if api_key == END_TXN and kill_is_armed.is_set():
            kill_is_armed.clear()
            kafka.relays[-1].kill()
            raise ConnectionResetError

    def start_relay() -> Any:
        servers = ",".join(BROKER_ADDRESSES)
        return kafka.start_relay(cluster.urls, "events", "events", servers=servers)

    def wait_for_session(relay: Any, timeout_seconds: int) -> None:
        wait_until(
            lambda: "relaying consumer" in relay.log_file.read_text(), timeout_seconds, "session"
        )

    def wait_for_drain() -> None:
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 120, "lag of 0"
        )

    def write_pages(page_count: int) -> None:
        for _ in range(page_count):
            event_ids.extend(write_documents(url, "listings", 10))
            time.sleep(0.01)

    def inject_forced_faults() -> None:
        cut_is_armed.set()
        write_pages(1)
        wait_for_drain()
        # The running producer would take up to two minutes to find the new leader.
        kafka.relays[-1].terminate()
        kafka.relays[-1].wait(60)
        wait_for_session(start_relay(), 150)
        write_pages(1)
        wait_for_drain()
        kill_is_armed.set()
        write_pages(1)
        kafka.relays[-1].wait(60)
        choice_is_forced.set()
        wait_for_session(start_relay(), 150)
        choice_is_forced.clear()

    def inject_random_faults() -> None:
        fault_thread = threading.Thread(target=depose_broker)
        fault_thread.start()
        while fault_thread.is_alive():
            write_pages(10)
        deadline = time.monotonic() + RANDOM_SECONDS
        while time.monotonic() < deadline:
            kafka.relays[-1].kill()
            with contextlib.suppress(TimeoutError):
                wait_for_session(start_relay(), 8)
                write_pages(random.randint(10, 60))
        print(f"{len(kafka.relays) - 1} kills")

    KafkaProxy(BASE_PORT + 80, BASE_PORT + 70, filter_controller_request)
    listeners = {0: [f"advertised.listeners=CONTROLLER://{CONTROLLER_ADDRESS}"]}
    for node_id in (1, 2, 3):
        request_filter = filter_deposed_request if node_id == 1 else filter_broker_request
        KafkaProxy(BASE_PORT + 80 + node_id, BASE_PORT + 70 + node_id, request_filter)
        listeners[node_id] = [f"advertised.listeners=PLAINTEXT://{BROKER_ADDRESSES[node_id - 1]}"]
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
            *("create", "events", "1,2,3", *TOPIC_SETTINGS, "--"),
            *("create", "events.cursors", "2,3,1", *compacted_settings, "--"),
            *("create", "__transaction_state", "3,2,1", *compacted_settings),
        )
        wait_for_session(start_relay(), 150)
        write_pages(10)
        wait_for_drain()
        if IS_RANDOM:
            inject_random_faults()
        else:
            inject_forced_faults()
        link_is_cut.clear()
        time.sleep(5)
        write_pages(1)
        wait_for_drain()
        print(kafka.relays[-1].log_file.read_text()[-1500:])
        if any("find leader endpoint" in kafka.read_log(node_id) for node_id in (1, 2, 3)):
            raise RuntimeError("a broker lost a transaction marker, which is another defect")
        return compare_events(event_ids, kafka.read_events("events"))


if __name__ == "__main__":
    run_reproduction(main)
