"""cluster-11 (L7, docs/runbook.md#a-disk-is-full): one voter with a low disk makes a shard refuse
writes, although its only consumer keeps up and holds far less than 8 MiB.

--control creates no consumer. Needs unshare.
"""

import re
import time

from core_support import SmallDisks, enter_mount_namespace, generate_text, log_progress, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DOCUMENT_BYTES = 10_000
BULK_SIZE = 100
BULK_COUNT = 150
BULK_INTERVAL_SECONDS = 0.06


def main() -> str | None:
    with (
        Cluster(3, memory="6gb") as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url = cluster.urls[0]
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", definition)
        if not CONTROL:
            sink = {"type": "queue", "url": cluster.queue["url"], "topic": "pricing"}
            send_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        cluster.wait_for_green()
        disks.set_usable_space(cluster.nodes[2], 480)
        time.sleep(5)
        reasons = []
        for number in range(BULK_COUNT):
            documents = [
                (f"L{number}-{item}", {"text": generate_text(DOCUMENT_BYTES)})
                for item in range(BULK_SIZE)
            ]
            if errors := send_bulk(url, "listings", documents):
                reasons.append(errors[0]["reason"])
                if len(reasons) % 10 == 1:
                    log_progress(f"bulk {number}: {reasons[-1]}")
            time.sleep(BULK_INTERVAL_SECONDS)
        event_counts = [int(count) for count in re.findall(r"holds (\d+) unack", str(reasons))]
        small_counts = [count for count in event_counts if count * DOCUMENT_BYTES < 4 << 20]
        if not small_counts:
            return None
        return (
            f"{len(small_counts)} of {BULK_COUNT} bulks are refused, although the consumer holds"
            f" only {min(small_counts)} to {max(small_counts)} events of {DOCUMENT_BYTES} bytes"
        )


enter_mount_namespace()
run_reproduction(main)
