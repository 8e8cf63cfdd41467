"""A busy relay is stopped with SIGTERM, and the topic's records expire before its next start. No
fault occurs, so that start must continue.

--control stops the relay while it is idle.
"""

import os
import signal
import threading
import time

from kafka_support import Kafka, write_documents
from operations_support import CURRENT_EXECUTABLE

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

STOP_COUNT = 15  # A race decides whether a stop follows a commit.


def main():
    os.chdir(os.path.dirname(os.path.dirname(CURRENT_EXECUTABLE)))  # The helpers run bin/cedarline.
    with Cluster(1, memory="1500mb", cores=2) as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        kafka.run_tool("create events 1")
        is_stopped = threading.Event()

        def write_until_stopped():
            while not is_stopped.is_set() and not CONTROL:
                write_documents(url, "listings", 5)

        for stop_count in range(STOP_COUNT + 1):
            write_documents(url, "listings", 5)
            relay = kafka.start_relay(cluster.urls, "events", "events")
            wait_until(
                lambda relay=relay: (
                    relay.poll() is not None
                    or send_checked(url, "GET", "/_feed/events")["lag_events"] == 0
                ),
                30,
                "lag of 0 or exit",
            )
            if relay.poll() is not None:
                return f"after {stop_count} stops: {relay.log_file.read_text()[-500:]}"
            if stop_count == STOP_COUNT:
                return None
            is_stopped.clear()
            writer = threading.Thread(target=write_until_stopped)
            writer.start()
            time.sleep(1)
            relay.send_signal(signal.SIGTERM)
            print(f"exit code after SIGTERM: {relay.wait()}")
            is_stopped.set()
            writer.join()
            kafka.run_tool("expire", "events")


run_reproduction(main)
