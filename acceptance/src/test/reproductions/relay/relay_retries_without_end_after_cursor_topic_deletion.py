"""K12: a running relay neither delivers nor exits once its cursor topic has been deleted.

The broker has auto.create.topics.enable=false. A relay that starts after the deletion exits with 1
and names --accept-consumer; --control shows that. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import contextlib

from connectors_support import create_index
from kafka_support import Kafka, write_documents

from cluster import CONTROL, run_reproduction, send_checked, start_single_node, wait_until

TIMEOUT_SECONDS = 270


def main():
    with (
        start_single_node() as cluster,
        Kafka(cluster.directory, 1, settings=["auto.create.topics.enable=false"]) as kafka,
    ):
        url = cluster.urls[0]

        def is_drained():
            return send_checked(url, "GET", "/_feed/listings")["lag_events"] == 0

        create_index(url, "listings")
        relay = kafka.start_relay([url], "listings", "events", "--partitions", "1")
        write_documents(url, "listings", 10)
        wait_until(is_drained, 120, "lag of 0")
        if CONTROL:
            relay.terminate()
            relay.wait()
        kafka.run_tool("delete", "events.cursors")
        if CONTROL:
            relay = kafka.start_relay([url], "listings", "events", "--partitions", "1")
        write_documents(url, "listings", 10)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: relay.poll() or is_drained(), TIMEOUT_SECONDS, "exit or lag of 0")
            return None
        retries = [line for line in relay.log_file.read_text().splitlines() if "retrying" in line]
        return f"no delivery and no exit in {TIMEOUT_SECONDS} s: {retries[-1][-160:]}"


run_reproduction(main)
