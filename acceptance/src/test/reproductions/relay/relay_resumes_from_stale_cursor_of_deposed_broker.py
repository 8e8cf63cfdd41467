"""K8: the relay starts while a deposed leader of TOPIC.cursors is still reachable, and repeats
events.

Three brokers; all topics have three replicas and min.insync.replicas=2. Broker 1 leads the cursor
topic and loses its link to the controller, so another broker takes over, and the relay commits more
events there. The relay is then restarted, and its admin client takes metadata from broker 1.

That client chooses a broker at random. To force the choice, proxies reset its Metadata requests to
brokers 2 and 3. With --random they do not, and the relay is restarted up to 25 times. --control
leaves the controller link intact. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import contextlib
import sys
import threading
import time

from kafka_support import Kafka, KafkaProxy, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

CURSOR_LOG_BYTES = 300_000
IS_RANDOM = "--random" in sys.argv
MAX_RESTART_COUNT = 25 if IS_RANDOM else 6
METADATA = 3
TOPIC_SETTINGS = ["min.insync.replicas=2", "unclean.leader.election.enable=false"]


def main():
    link_is_cut, choice_is_forced = threading.Event(), threading.Event()

    def filter_controller_request(_, client_id, *__):
        if link_is_cut.is_set() and client_id in ("1", "raft-client-1"):
            raise ConnectionResetError

    def filter_broker_request(api_key, client_id, *_):
        if (
            choice_is_forced.is_set()
            and api_key == METADATA
            and client_id.startswith("adminclient")
        ):
            raise ConnectionResetError

    listeners = {}
    for node_id in (2, 3):
        KafkaProxy(BASE_PORT + 80 + node_id, BASE_PORT + 70 + node_id, filter_broker_request)
        listeners[node_id] = [
            f"advertised.listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 80 + node_id}"
        ]
    KafkaProxy(BASE_PORT + 80, BASE_PORT + 70, filter_controller_request)
    controller_address = f"127.0.0.1:{BASE_PORT + 80}"
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(
            cluster.directory,
            3,
            settings=[f"controller.quorum.voters=0@{controller_address}"],
            settings_by_node={
                0: [f"advertised.listeners=CONTROLLER://{controller_address}"],
                **listeners,
            },
        ) as kafka,
    ):
        url, brokers = (
            cluster.urls[0],
            [f"127.0.0.1:{BASE_PORT + offset}" for offset in (71, 82, 83)],
        )
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool(
            "create",
            "events",
            "2,3,1/3,1,2",
            *TOPIC_SETTINGS,
            "--",
            "create",
            "events.cursors",
            "1,2,3",
            "cleanup.policy=compact",
            *TOPIC_SETTINGS,
            "--",
            "create",
            "__transaction_state",
            "3,2,1",
            "cleanup.policy=compact",
            *TOPIC_SETTINGS,
        )

        def read_segment_size(node_id, partition):
            return (kafka.directory / f"data-{node_id}/{partition}/{0:020}.log").stat().st_size

        def start_relay(servers):
            return kafka.start_relay(cluster.urls, "events", "events", servers=",".join(servers))

        def wait_for_session(relay, timeout_seconds):
            wait_until(
                lambda: "relaying consumer" in relay.log_file.read_text(),
                timeout_seconds,
                "relay session",
            )

        def drain_and_stop(relay):
            wait_for_session(relay, 150)
            event_ids.extend(write_documents(url, "listings", 500))
            wait_until(
                lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 90, "lag of 0"
            )
            relay.terminate()
            relay.wait()

        event_ids = []
        drain_and_stop(start_relay(brokers))
        if not CONTROL:
            link_is_cut.set()
            wait_until(lambda: "Fencing broker 1" in kafka.read_log(0), 60, "fencing of broker 1")
        relay = start_relay(brokers[1:])
        wait_for_session(relay, 150)
        # With more cursor records than one poll returns (500), a stale high watermark alone is
        # enough.
        while (
            read_segment_size(2, "events.cursors-0") < CURSOR_LOG_BYTES and len(event_ids) < 20000
        ):
            event_ids.extend(write_documents(url, "listings", 1))
            time.sleep(0.01)
        drain_and_stop(relay)

        event_bytes = read_segment_size(2, "events-0")
        if not IS_RANDOM:
            choice_is_forced.set()
        for restart_count in range(1, MAX_RESTART_COUNT + 1):
            relay = start_relay(brokers)
            with contextlib.suppress(TimeoutError):
                wait_until(
                    lambda relay=relay: " INFO " in relay.log_file.read_text(),
                    25,
                    "progress of the relay",
                )
            time.sleep(2)
            print(f"restart {restart_count}:", relay.log_file.read_text().splitlines())
            if read_segment_size(2, "events-0") > event_bytes:
                print("the relay wrote events, although the feed had no new one")
                break
            if restart_count < MAX_RESTART_COUNT:
                relay.kill()
        choice_is_forced.clear()
        link_is_cut.clear()
        drain_and_stop(relay)
        print(relay.log_file.read_text())
        if any("find leader endpoint" in kafka.read_log(node_id) for node_id in (1, 2, 3)):
            raise RuntimeError("a broker lost a transaction marker, which is another defect")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
