"""K9, K8: a session's start reads each range of the last transactions in turn; two relays that
overlap in it never deliver.

A relay drains 60,000 events into 128 partitions, and is killed. Two relays then start 8 s apart,
and 10 more writes follow.
--control starts only one. RELAY_DIRECTORY selects the installation that runs the relays. Needs
KAFKA_CLASSPATH.
"""

import contextlib
import os
import time

from kafka_support import Kafka, compare_events, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]

        def start_relay():
            with contextlib.chdir(os.environ.get("RELAY_DIRECTORY", ".")):
                return kafka.start_relay(cluster.urls, "events", "events", "--partitions=128")

        def is_drained():
            return send_checked(url, "GET", "/_feed/events")["lag_events"] == 0

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        event_ids = [
            event_id for _ in range(12) for event_id in write_documents(url, "listings", 5000)
        ]
        first = start_relay()
        wait_until(is_drained, 120, "lag of 0")
        first.kill()
        first.wait()
        start_time = time.monotonic()
        relays = [start_relay()]
        if not CONTROL:
            time.sleep(8)
            relays.append(start_relay())
            time.sleep(5)
        event_ids += write_documents(url, "listings", 10)
        try:
            wait_until(is_drained, 75, "lag of 0")
        except TimeoutError:
            print(*(relay.log_file.read_text() for relay in relays), sep="---\n")
            return (
                f"no event was delivered for 75 s; exit codes {[relay.poll() for relay in relays]}"
            )
        print(f"delivered {time.monotonic() - start_time:.0f} s after the restart")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
