"""K8, C3: while the first node of --url is frozen, every start of the relay exits with 1, and never
tries the others.

--control lists the frozen node last. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import os
import signal
import time

from kafka_support import Kafka

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster, Kafka(cluster.directory, 1) as kafka:
        send_checked(cluster.urls[1], "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        send_checked(cluster.urls[1], "PUT", "/_feed/events", {"index": "listings"})
        os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
        try:
            time.sleep(8)
            start_time = time.monotonic()
            relay = kafka.start_relay(
                cluster.urls[::-1] if CONTROL else cluster.urls,
                "events",
                "events",
                "--partitions",
                "1",
            )
            wait_until(
                lambda: relay.poll() or "relaying consumer" in relay.log_file.read_text(),
                150,
                "session or exit",
            )
        finally:
            os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)
        if relay.poll():
            return (
                f"exit code {relay.poll()} after {time.monotonic() - start_time:.0f} s: "
                f"{relay.log_file.read_text().splitlines()[-1]}"
            )


run_reproduction(main)
