"""K8: a running relay starts to use added partitions after a broker's restart, without a warning.

It was started with --partitions 4 for an existing topic of 2, which it accepted silently. Nobody
has stopped it, or let the readers catch up. --control passes --partitions 2.
"""

from connectors_support import create_index
from kafka_support import Kafka, write_documents
from relay_partition_support import find_moved_documents, relay_edits, run_partition_tool

from cluster import CONTROL, run_reproduction, start_single_node, wait_until


def main():
    with start_single_node() as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]
        create_index(url, "listings")
        kafka.run_tool("create", "events", "1/1")
        relay = kafka.start_relay(
            [url], "listings", "events", "--partitions", "2" if CONTROL else "4"
        )
        relay_edits(url)
        run_partition_tool(kafka, "events", "4")
        kafka.stop_node(1)
        write_documents(url, "listings", 40)
        wait_until(lambda: "retrying" in relay.log_file.read_text(), 300, "end of the session")
        kafka.start_node(1)
        relay_edits(url)
        return find_moved_documents(kafka)


run_reproduction(main)
