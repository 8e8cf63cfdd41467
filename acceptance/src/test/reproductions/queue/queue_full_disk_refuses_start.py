"""A topic that is first used on a full disk keeps the queue from starting, so no reader can read or
delete (K6, K2).

The script runs itself in a private mount namespace (`unshare -rm`), with the queue's data on a
tmpfs of 16 MiB. Events of one consumer fill it. A second consumer with a new topic is created, and
the queue is restarted. With --control, the second consumer is left out.
"""

import os
import subprocess
import sys
import time

from feed_support import find_log_lines, write_documents

from cluster import (
    CONTROL,
    NETWORK_ERRORS,
    Cluster,
    is_running,
    run_reproduction,
    send_checked,
    send_request,
    wait_until,
)


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, queue = cluster.urls[0], cluster.queue

        def create_consumer(name):
            send_checked(
                url,
                "PUT",
                f"/_feed/{name}",
                {
                    "index": "listings",
                    "sink": {"type": "queue", "url": queue["url"], "topic": name},
                },
            )

        def get_server_error(name):
            error = send_checked(url, "GET", f"/_feed/{name}")["last_error"] or ""
            return error if "status 5" in error else None

        def is_serving():
            try:
                return send_request(queue["url"], "GET", "/topics/pricing/events?limit=1")[0] == 200
            except NETWORK_ERRORS:
                return False

        cluster.kill(queue)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", queue["data_directory"]], check=True
        )
        try:
            cluster.restart(queue)
            wait_until(is_serving, 120, "queue")
            send_checked(
                url,
                "PUT",
                "/listings",
                {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
            )
            create_consumer("pricing")
            event_count = 0
            while not get_server_error("pricing"):
                disk = os.statvfs(queue["data_directory"])
                document_count = max(1, min(1000, disk.f_bavail * disk.f_frsize // 3000))
                write_documents(url, "listings", range(document_count), {"description": "x" * 1000})
                event_count += document_count
                wait_until(
                    lambda event_count=event_count: (
                        send_checked(queue["url"], "GET", "/topics/pricing")["next_offset"]
                        == event_count
                        or get_server_error("pricing")
                    ),
                    30,
                    "delivery or error",
                )
            print("pricing:", get_server_error("pricing"))
            if not CONTROL:
                create_consumer("audit")
                print("audit:", wait_until(lambda: get_server_error("audit"), 30, "error"))

            cluster.kill(queue)
            cluster.restart(queue)
            wait_until(
                lambda: is_serving() or not is_running(queue), 120, "start or exit of the queue"
            )
            time.sleep(0.5)
            if not is_running(queue):
                lines = find_log_lines(cluster, "No space")
                error = [line for line in lines if line.startswith("launcher")][-1]
                return f"the queue exits with {cluster.restarted[-1].wait()} at its start: {error}"
        finally:
            subprocess.run(["umount", "--lazy", queue["data_directory"]], check=True)


if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-rm", sys.executable, *sys.argv],
        {**os.environ, "IN_MOUNT_NAMESPACE": "1"},
    )
run_reproduction(main)
