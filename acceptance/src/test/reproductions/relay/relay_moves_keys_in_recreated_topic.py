"""K8: a restart of the relay moves documents to other partitions, if its topic was recreated.

The topic is replaced by one with more partitions while the relay is idle. Its session continues
with the deleted topic's id and partition count. --control stops the relay for the replacement.
"""

from connectors_support import create_index
from kafka_support import Kafka
from relay_partition_support import find_moved_documents, relay_edits

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]
        create_index(url, "listings")
        kafka.run_tool("create", "events", "1/1")
        relay = kafka.start_relay([url], "listings", "events")
        relay_edits(url)
        if CONTROL:
            relay.kill()
        kafka.run_tool("delete", "events", "--", "create", "events", "1/1/1/1")
        if CONTROL:
            relay = kafka.start_relay([url], "listings", "events")
        relay_edits(url)
        relay.terminate()
        relay.wait()
        relay = kafka.start_relay([url], "listings", "events")
        relay_edits(url)
        for each in kafka.relays:
            print(
                [line[:200] for line in each.log_file.read_text().splitlines() if "relay" in line]
            )
        return find_moved_documents(kafka)


run_reproduction(main)
