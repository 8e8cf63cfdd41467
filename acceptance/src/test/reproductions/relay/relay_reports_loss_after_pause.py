"""clients-70 (K8): as clients-68, but the consumer is paused before the other producer's
transaction ends. The relay never checks its events again, and its next start reports them as lost.

--control omits the pause. CEDARLINE selects the relay. Needs KAFKA_CLASSPATH.
"""

import os
import subprocess
import threading
import time

from clients_support import COMMAND_ENVIRONMENT
from kafka_support import Kafka, KafkaProxy, compare_events, write_documents
from load_support import create_index

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

END_TXN, PROXY_PORT = 26, BASE_PORT + 81


def main() -> str | None:
    allows_commit, has_delayed_commit = threading.Event(), threading.Event()
    allows_commit.set()

    def delay_commit(api_key: int, _client_id: str, frame: bytes, *_: object) -> None:
        if api_key == END_TXN and b"events/other" in frame and not allows_commit.is_set():
            has_delayed_commit.set()
            allows_commit.wait()

    KafkaProxy(PROXY_PORT, BASE_PORT + 71, delay_commit)
    settings = {1: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{PROXY_PORT}"]}
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 1, settings_by_node=settings) as kafka,
    ):
        url = cluster.urls[0]

        def start_relay(name: str) -> subprocess.Popen[bytes]:
            consumer_uuid = send_checked(url, "GET", f"/_feed/{name}")["uuid"]
            command = [os.environ.get("CEDARLINE", "bin/cedarline"), "relay", "kafka", name]
            command += [f"--url={url}", "--topic=events", f"--accept-consumer={consumer_uuid}"]
            command += [f"--bootstrap-servers={kafka.bootstrap_servers}"]
            kafka.relays.append(subprocess.Popen(command, env=COMMAND_ENVIRONMENT))
            return kafka.relays[-1]

        def deliver_events(name: str, relay: subprocess.Popen[bytes]) -> list[str]:
            event_ids = write_documents(url, name, 5)
            wait_until(
                lambda: (
                    relay.poll() is not None
                    or send_checked(url, "GET", f"/_feed/{name}")["lag_events"] == 0
                ),
                60,
                "delivery or exit",
            )
            return event_ids

        kafka.run_tool("create events 1")
        event_ids = []
        for name in ("other", "listings"):
            create_index(url, name)
            relay = start_relay(name)
            event_ids += deliver_events(name, relay)
        allows_commit.clear()
        event_ids += write_documents(url, "other", 5)
        assert has_delayed_commit.wait(30)
        event_ids += deliver_events("listings", relay)
        if not CONTROL:
            send_checked(url, "POST", "/_feed/listings/_pause")
        time.sleep(2)  # The read in progress ends.
        allows_commit.set()
        time.sleep(int(os.environ.get("IDLE_SECONDS", 5)))
        assert compare_events(event_ids, kafka.read_events("events")) is None
        kafka.run_tool("expire events")
        relay.terminate()
        relay.wait()
        send_checked(url, "POST", "/_feed/listings/_resume")
        relay = start_relay("listings")
        deliver_events("listings", relay)
        if relay.poll() is not None:
            return f"readers got every event, but the restarted relay exits with {relay.returncode}"
        return None


run_reproduction(main)
