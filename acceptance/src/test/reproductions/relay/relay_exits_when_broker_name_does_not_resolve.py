"""clients-52 (K8): a running relay exits with code 1 during a Kafka outage in which the broker's
name does not resolve, as for a stopped container.

The relay's JVM resolves names from a hosts file. --control keeps the name in that file during the
outage. Needs KAFKA_CLASSPATH.
"""

import contextlib
import subprocess

from clients_support import COMMAND_ENVIRONMENT
from kafka_support import Kafka, compare_events, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

BROKER_HOST = "kafka.test"
OUTAGE_SECONDS = 90
# These only shorten the test. With the defaults, the relay exits after about two minutes.
KAFKA_PROPERTIES = """
request.timeout.ms=3000
delivery.timeout.ms=6000
default.api.timeout.ms=5000
max.block.ms=5000
"""


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster, Kafka(cluster.directory, 1) as kafka:
        url, hosts_file = cluster.urls[0], cluster.directory / "hosts"

        def wait_for_delivery() -> None:
            wait_until(
                lambda: send_checked(url, "GET", "/_feed/events")["lag_events"] == 0, 90, "lag of 0"
            )

        hosts_file.write_text(f"127.0.0.1 localhost {BROKER_HOST}\n")
        COMMAND_ENVIRONMENT["CEDARLINE_JAVA_OPTS"] += (
            f" -Djdk.net.hosts.file={hosts_file} -Dsun.net.inetaddr.ttl=1"
        )
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        servers = kafka.bootstrap_servers.replace("127.0.0.1", BROKER_HOST)
        config_file = cluster.directory / "kafka.properties"
        config_file.write_text(KAFKA_PROPERTIES)
        options = ["--partitions=2", f"--kafka-config={config_file}"]
        relay = kafka.start_relay([url], "events", "events", *options, servers=servers)
        event_ids = write_documents(url, "listings", 100)
        wait_for_delivery()

        kafka.stop_node(1)
        if not CONTROL:
            hosts_file.write_text("127.0.0.1 localhost\n")
        event_ids += write_documents(url, "listings", 100)
        with contextlib.suppress(subprocess.TimeoutExpired):
            exit_code = relay.wait(OUTAGE_SECONDS)
            last_line = relay.log_file.read_text().splitlines()[-1]
            return f"the relay exited with {exit_code} during the outage: {last_line}"
        hosts_file.write_text(f"127.0.0.1 localhost {BROKER_HOST}\n")
        kafka.start_node(1)
        wait_for_delivery()
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
