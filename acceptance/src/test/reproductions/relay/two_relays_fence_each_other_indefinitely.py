"""K9: if a session's start takes over 2 s, a second relay does not end the first; they fence each
other indefinitely.

A proxy delays each Kafka request by DELAY seconds. --control has no delay. Needs KAFKA_CLASSPATH;
see kafka_support.py.
"""

import os
import threading
import time

from kafka_support import Kafka, KafkaProxy, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

DELAY_SECONDS = 0 if CONTROL else float(os.environ.get("DELAY", 0.25))
OBSERVATION_SECONDS = 100


def main():
    KafkaProxy(BASE_PORT + 81, BASE_PORT + 71, lambda *_: time.sleep(DELAY_SECONDS))
    listeners = {1: [f"advertised.listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 81}"]}
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 1, settings_by_node=listeners) as kafka,
    ):
        url, stopped = cluster.urls[0], threading.Event()
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})

        def write_continuously():
            while not stopped.wait(0.1):
                write_documents(url, "listings", 10)

        relays = [kafka.start_relay([url], "events", "events", "--partitions", "1")]
        wait_until(
            lambda: "relaying consumer" in relays[0].log_file.read_text(), 120, "relay session"
        )
        writer = threading.Thread(target=write_continuously, daemon=True)
        writer.start()
        time.sleep(15)
        print("lag_events with one relay:", send_checked(url, "GET", "/_feed/events")["lag_events"])
        relays.append(kafka.start_relay([url], "events", "events"))
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline and all(relay.poll() is None for relay in relays):
            time.sleep(0.5)
        stopped.set()
        writer.join()
        exit_codes = [relay.poll() for relay in relays]
        summary = (
            f"exit codes of the first and second relay: {exit_codes}; their failed sessions: "
            f"{[relay.log_file.read_text().count('; retrying') for relay in relays]}; "
            f"lag_events: {send_checked(url, 'GET', '/_feed/events')['lag_events']}"
        )
        print(summary)
        return None if exit_codes == [3, None] else summary


run_reproduction(main)
