"""K8: a relay that starts for a restored, still paused consumer stores the old cursor under the new
consumer's UUID. If the restore is repeated, the relay refuses that cursor, although the cluster
accepts it. Its advice, --accept-consumer, repeats events that the first restore never delivered.

100 events are relayed after the backup. The backup is restored twice, and the first restored
consumer is never resumed. --control starts no relay between the two restores.
Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import subprocess

from kafka_support import Kafka, compare_events, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]

        def run_command(command: str, *options: str) -> None:
            arguments = [command, cluster.directory / "backup", f"--url={url}", *options]
            subprocess.run(["bin/cedarline", *arguments], check=True, stdout=subprocess.DEVNULL)

        def restore_backup(shard_count: int) -> None:
            send_checked(url, "DELETE", "/_feed/events")
            send_checked(url, "DELETE", "/listings")
            run_command("restore", f"--shards={shard_count}")

        def start_relay(*options: str) -> subprocess.Popen:
            relay = kafka.start_relay([url], "events", "events", "--partitions=1", *options)
            wait_until(
                lambda: relay.poll() or "relaying consumer" in relay.log_file.read_text(),
                90,
                "session or exit",
            )
            return relay

        def stop_relay(relay: subprocess.Popen) -> None:
            relay.terminate()
            relay.wait(60)

        def get_status() -> dict:
            return send_checked(url, "GET", "/_feed/events")

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
        event_ids = write_documents(url, "listings", 100)
        run_command("backup")
        relay = start_relay()
        wait_until(lambda: get_status()["lag_events"] == 0, 60, "delivery")
        stop_relay(relay)
        restore_backup(1)
        if not CONTROL:
            stop_relay(start_relay())
        restore_backup(3)
        send_checked(url, "POST", "/_feed/events/_resume")
        event_ids += write_documents(url, "listings", 10)
        relay = start_relay()
        if relay.poll():
            print(relay.log_file.read_text().splitlines()[-1])
            start_relay(f"--accept-consumer={get_status()['uuid']}")
        wait_until(lambda: get_status()["lag_events"] == 0, 60, "delivery")
        return compare_events(event_ids, kafka.read_events("events"))


run_reproduction(main)
