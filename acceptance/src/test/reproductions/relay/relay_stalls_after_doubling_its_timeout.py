"""K8: after one broker outage, the relay never writes again if the broker limits transactions to 30
s.

The outage makes the relay double its transaction timeout to 40 s, which the broker refuses in every
later session. --control leaves the broker's default limit of 15 minutes.
"""

import time

from connectors_support import create_index
from kafka_support import Kafka, compare_events, write_documents

from cluster import CONTROL, run_reproduction, start_single_node, wait_until

OUTAGE_SECONDS = 30


def main():
    settings = [] if CONTROL else ["transaction.max.timeout.ms=30000"]
    with start_single_node() as cluster, Kafka(cluster.directory, 1, settings=settings) as kafka:
        url = cluster.urls[0]
        create_index(url, "listings")
        event_ids = write_documents(url, "listings", 5)
        relay = kafka.start_relay([url], "listings", "events", "--partitions", "1")
        wait_until(lambda: "relaying" in relay.log_file.read_text(), 90, "start of the relay")
        wait_until(lambda: len(kafka.read_events("events")) == 5, 90, "first events")
        kafka.stop_node(1)
        event_ids += write_documents(url, "listings", 1)
        time.sleep(OUTAGE_SECONDS)
        wait_until(lambda: "retrying" in relay.log_file.read_text(), 200, "failure of the session")
        kafka.start_node(1)
        event_ids += write_documents(url, "listings", 4)
        deadline = time.monotonic() + 90
        while relay.log_file.read_text().count("relaying") < 2 and time.monotonic() < deadline:
            time.sleep(1)
        time.sleep(5)
        lines = [line for line in relay.log_file.read_text().splitlines() if "retrying" in line]
        print(f"exit code {relay.poll()}, {len(lines)} retries; the last: {lines[-1][-300:]}")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
