"""clients-4, J7 (K8): on Kafka 2.4, a late EndTxn request commits a cursor without its events, and
a cursor's lost commit marker repeats events. The relay must therefore refuse such brokers before it
writes or releases anything.

--control uses current brokers, which must receive every event. Needs OLD_KAFKA_CLASSPATH.
"""

from kafka_support import Kafka, OldKafka, compare_events, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main() -> str | None:
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        (Kafka if CONTROL else OldKafka)(cluster.directory, 1) as kafka,
    ):
        url = cluster.urls[0]

        def fetch_lag() -> int:
            return send_checked(url, "GET", "/_feed/events")["lag_events"]

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        event_ids = write_documents(url, "listings", 10)
        relay = kafka.start_relay(cluster.urls, "events", "events", "--partitions=1")
        wait_until(lambda: relay.poll() is not None or fetch_lag() == 0, 90, "exit or delivery")
        if CONTROL:
            return compare_events(event_ids, kafka.read_events("events"))
        output = relay.log_file.read_text()
        if relay.poll() != 1 or "needs Kafka 3.0" not in output:
            return f"the relay did not refuse Kafka 2.4: {output}"
        if fetch_lag() != len(event_ids) or list(kafka.directory.glob("data-1/events*")):
            return "the relay created a topic or released events before its refusal"
        return None


run_reproduction(main)
