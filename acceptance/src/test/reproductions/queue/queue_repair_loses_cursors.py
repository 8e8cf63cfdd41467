"""The documented repair of a damaged last segment makes the queue append every event a second time
(K1, K6, B2).

One byte changes in the first frame of the second segment, which is the only copy of the cursors
that the queue reads. The script follows docs/sink-protocol.md: it truncates events.log at the
reported position and deletes events.index. With --control, the byte is in a later frame. It writes
about 900 MB.
"""

import re
import time
from pathlib import Path

from feed_support import find_log_lines, write_documents

from cluster import (
    CONTROL,
    Cluster,
    is_running,
    run_reproduction,
    send_checked,
    send_request,
    wait_until,
)

EVENT_COUNT = 2750


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url, queue = cluster.urls[0], cluster.queue
        settings = {"number_of_shards": 1, "index.feed.retention_bytes": "1gb"}
        send_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )
        send_checked(
            url,
            "PUT",
            "/_feed/audit",
            {"index": "listings", "sink": {"type": "queue", "url": queue["url"], "topic": "audit"}},
        )
        for first_id in range(0, EVENT_COUNT, 25):
            write_documents(
                url, "listings", range(first_id, first_id + 25), {"description": "x" * 100_000}
            )

        def get_next_offset():
            return send_checked(queue["url"], "GET", "/topics/audit")["next_offset"]

        wait_until(lambda: get_next_offset() == EVENT_COUNT, 90, "delivery")
        cluster.kill(queue)
        segment = next(
            path
            for path in Path(queue["data_directory"], "topics", "audit").iterdir()
            if path.is_dir()
        )
        with open(segment / "events.log", "r+b") as log:
            log.seek(5000 if CONTROL else 30)
            changed_byte = bytes([log.read(1)[0] ^ 1])
            log.seek(-1, 1)
            log.write(changed_byte)
        cluster.restart(queue)
        wait_until(lambda: not is_running(queue), 60, "refused start")
        refusal = find_log_lines(cluster, "is damaged after position")[-1]
        with open(segment / "events.log", "r+b") as log:
            log.truncate(int(re.search(r"after position (\d+)", refusal)[1]))
        (segment / "events.index").unlink()
        cluster.restart(queue)
        wait_until(
            lambda: not is_running(queue) or send_request(queue["url"], "GET", "/")[0] == 200,
            60,
            "start",
        )
        if not is_running(queue):
            return None

        time.sleep(6)
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/audit")["lag_events"] == 0, 90, "delivery"
        )
        if get_next_offset() != EVENT_COUNT:
            event_ids = [
                send_checked(queue["url"], "GET", f"/topics/audit/events?offset={offset}&limit=1")[
                    "events"
                ][0]["event_id"]
                for offset in (0, segment.name)
            ]
            return (
                f"the topic has {get_next_offset()} events for {EVENT_COUNT} writes;"
                f" the events at offsets 0 and {segment.name} are {event_ids}"
            )


run_reproduction(main)
