"""A consumer whose start time is before a restore gets a 200, and silently lacks the events from
that time on (F14).

docs/feed-start.md promises a 410 if "the index was restored after that time". With --control, the
index is not deleted and restored, and the consumer receives all events.
"""

import subprocess
import time

from feed_support import write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 20_000


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        backup_directory = str(cluster.directory / "backup")
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 4}})
        start_millis = int(time.time() * 1000)
        for first_id in range(0, DOCUMENT_COUNT, 1000):
            write_documents(url, "listings", range(first_id, first_id + 1000), {"price": 1500})
        subprocess.run(["bin/cedarline", "backup", backup_directory, "--url", url], check=True)
        if not CONTROL:
            send_checked(url, "DELETE", "/listings")
            subprocess.run(["bin/cedarline", "restore", backup_directory, "--url", url], check=True)
        write_documents(url, "listings", ["last"], {"price": 1800})
        time.sleep(10)

        status, response = send_request(
            url, "PUT", "/_feed/replay", {"index": "listings", "start": str(start_millis)}
        )
        if status == 410 and not CONTROL:
            return None
        if status != 200:
            raise RuntimeError(f"PUT /_feed/replay: {status} {response}")
        event_count, request = 0, {}
        while True:
            page = send_checked(url, "POST", "/_feed/replay/_read", request)
            event_count += len(page["events"])
            request = {"cursor": page["cursor"]}
            if page["caught_up"]:
                break
        if event_count != DOCUMENT_COUNT + 1:
            state = send_checked(url, "GET", "/_feed/replay")["state"]
            return (
                f"the PUT returned 200 and the consumer is {state} and caught_up, but it "
                f"received {event_count}"
                f" of the {DOCUMENT_COUNT + 1} events since its start time"
            )


run_reproduction(main)
