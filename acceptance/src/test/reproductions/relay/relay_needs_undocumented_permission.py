"""clients-58 (K8, K9): the relay does not start with the Kafka permissions that docs/kafka.md
lists, and its error names neither the missing permission nor the topic.

--control also grants DescribeConfigs on both topics. Needs KAFKA_CLASSPATH.
"""

import subprocess

from clients_support import SUPPORT_DIRECTORY
from kafka_support import Kafka, compare_events, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

BROKER_SETTINGS = [
    "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "allow.everyone.if.no.acl.found=true",
]


def grant_operations(kafka: Kafka, *grants: str) -> None:
    source = str(SUPPORT_DIRECTORY / "KafkaGrant.java")
    command = [*kafka.java, source, kafka.bootstrap_servers, *grants]
    subprocess.run(command, check=True, capture_output=True, timeout=90)


def main() -> str | None:
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        Kafka(cluster.directory, 1, settings=BROKER_SETTINGS) as kafka,
    ):
        url, event_ids = cluster.urls[0], []
        kafka.run_tool("create events 1/1 -- create events.cursors 1 cleanup.policy=compact")
        operations = ["DESCRIBE", "WRITE", *(["DESCRIBE_CONFIGS"] if CONTROL else [])]
        grants = [
            f"{t}:{operation}" for t in ("events", "events.cursors") for operation in operations
        ]
        grant_operations(kafka, "events.cursors:READ", *grants)
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})

        def is_finished() -> bool:
            lag = send_checked(url, "GET", "/_feed/events")["lag_events"]
            return lag == 0 or kafka.relays[-1].poll() is not None

        for topic in () if CONTROL else ("events.cursors", "events"):
            relay = kafka.start_relay([url], "events", "events")
            relay.wait(60)
            last_line = relay.log_file.read_text().splitlines()[-1]
            if f"[DescribeConfigs] permission for topic [{topic}]" not in last_line:
                return f"the relay exited with {relay.returncode}: {last_line}"
            grant_operations(kafka, f"{topic}:DESCRIBE_CONFIGS")
        relay = kafka.start_relay([url], "events", "events")
        relay.wait(60)
        if "[Read] permission for topic [events]" not in relay.log_file.read_text():
            return f"the relay exited with {relay.returncode}: {relay.log_file.read_text()}"
        grant_operations(kafka, "events:READ")
        for _ in range(2):
            event_ids += write_documents(url, "listings", 100)
            relay = kafka.start_relay([url], "events", "events")
            wait_until(is_finished, 60, "delivery or exit")
            if relay.poll() is not None:
                last_line = relay.log_file.read_text().splitlines()[-1]
                return f"the relay exited with {relay.returncode}: {last_line}"
            relay.kill()
            relay.wait()
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
