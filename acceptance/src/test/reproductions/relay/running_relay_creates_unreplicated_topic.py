"""K12, K13: a running relay creates a deleted topic again with one replica, and releases history.

The three brokers have Kafka's default auto.create.topics.enable=true. The event topic of one relay
and the cursor topic of another are deleted while both are idle. --control stops each relay for the
deletion, and starts it again. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

from connectors_support import create_index
from kafka_support import Kafka, write_documents

from cluster import CONTROL, run_reproduction, send_checked, start_single_node, wait_until

DELETED_TOPICS = {"first": "first", "second": "second.cursors"}
BROKER_COUNT = 3


def count_replicas(kafka, topic):
    return len(list(kafka.directory.glob(f"data-*/{topic}-0")))


def relay_documents(url, name, relay):
    """Returns False if the relay has exited instead of releasing the events."""
    write_documents(url, name, 10)
    wait_until(
        lambda: relay.poll() or send_checked(url, "GET", f"/_feed/{name}")["lag_events"] == 0,
        240,
        f"lag of 0 for consumer {name}",
    )
    return relay.poll() is None


def main():
    with start_single_node() as cluster, Kafka(cluster.directory, BROKER_COUNT) as kafka:
        url, violations = cluster.urls[0], []
        for name, topic in DELETED_TOPICS.items():
            create_index(url, name)
            relay = kafka.start_relay([url], name, name, "--partitions", "1")
            if not relay_documents(url, name, relay) or count_replicas(kafka, topic) != 3:
                raise RuntimeError(f"the relay did not create {topic} with three replicas")
            if CONTROL:
                relay.terminate()
                relay.wait()
            kafka.run_tool("delete", topic)
            if CONTROL:
                relay = kafka.start_relay([url], name, name, "--partitions", "1")
            has_released = relay_documents(url, name, relay)
            print(*[line[:250] for line in relay.log_file.read_text().splitlines()][-4:], sep="\n")
            replica_count = count_replicas(kafka, topic)
            if has_released and replica_count < BROKER_COUNT:
                violations.append(f"history is released while {topic} has {replica_count} replica")
            relay.kill()
        return "; ".join(violations) or None


run_reproduction(main)
