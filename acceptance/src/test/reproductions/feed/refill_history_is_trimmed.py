"""A shard trims the history that a refill still needs, after it has accepted the restored sink's
cursor (F5, K3, B5).

All settings are the defaults. The sink is restored from a backup that is 5,000 events (5 MB) old,
far inside the 64 MiB of retained history. The cluster accepts its cursor and starts the refill. The
sink is then unavailable while clients write 70 MB. With --control, the sink is 5,000 events behind
without a restore.
"""

import time

from feed_support import Sink, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

SOURCE = {"description": "x" * 1000}


def main():
    sink = Sink(BASE_PORT + 50)
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        written_count = 0

        def write_thousands(count):
            nonlocal written_count
            for _ in range(count):
                write_documents(url, "listings", range(written_count, written_count + 1000), SOURCE)
                written_count += 1000

        def get_status():
            status = send_checked(url, "GET", "/_feed/audit")
            return {
                key: status[key] for key in ("state", "lag_events", "retained_bytes", "last_error")
            }

        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        send_checked(
            url,
            "PUT",
            "/_feed/audit",
            {"index": "listings", "sink": {"type": "queue", "url": sink.url, "topic": "audit"}},
        )
        write_thousands(1)
        wait_until(lambda: len(sink.event_ids) == written_count, 30, "delivery")
        backup = sink.create_backup()
        sink.is_available = not CONTROL
        write_thousands(5)
        if not CONTROL:
            wait_until(lambda: len(sink.event_ids) == written_count, 30, "delivery")
        time.sleep(3)

        sink.delay_seconds = 1
        sink.restore_backup(backup)
        sink.is_available = True
        wait_until(lambda: len(sink.event_ids) > 1000, 30, "start of the refill")
        time.sleep(0.2)
        print("during the refill:", get_status())
        sink.is_available = False
        write_thousands(70)
        time.sleep(6)
        sink.delay_seconds = 0
        sink.is_available = True

        wait_until(
            lambda: len(sink.event_ids) == written_count or get_status()["state"] == "failed",
            60,
            "result",
        )
        time.sleep(5)
        if len(sink.event_ids) != written_count:
            return f"the sink has {len(sink.event_ids)} of {written_count} events: {get_status()}"


run_reproduction(main)
