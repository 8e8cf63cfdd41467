"""core-18: pull reads discard every page that arrives over 1 s after another shard's, so that
shard's cursor never moves.

Each connection between the two nodes carries 10 Mbit/s, and the remote shard has a backlog of about
4 MB.
--control does not limit the rate. --small-pages keeps the limit, and reads 200 events at a time.
"""

import contextlib
import socket
import sys
import time

from core_support import generate_text, get_health, load_documents, log_progress

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked

BYTES_PER_SECOND = 1_250_000
DOCUMENT_COUNT = 2000
READ_SECONDS = 60


class SlowNetwork(Network):
    def forward_bytes(self, source, destination, sender, receiver):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                time.sleep(0 if CONTROL else len(data) / BYTES_PER_SECOND)
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main():
    with Cluster(2, memory="2gb", cores=4) as cluster:
        SlowNetwork(cluster)
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 2, "number_of_replicas": 0},
                "mappings": {"dynamic": False},
            },
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        for first_id in range(0, DOCUMENT_COUNT, 200):
            load_documents(
                url,
                "listings",
                [(f"L{first_id + i}", {"text": generate_text(4000)}) for i in range(200)],
            )

        request = {"max_events": 200} if "--small-pages" in sys.argv else {}
        document_ids, read_count, start_time = set(), 0, time.monotonic()
        while time.monotonic() - start_time < READ_SECONDS:
            page = send_checked(url, "POST", "/_feed/audit/_read", request)
            request["cursor"], read_count = page["cursor"], read_count + 1
            document_ids.update(event["id"] for event in page["events"])
            if page["caught_up"]:
                log_progress(
                    f"read {len(document_ids)} documents in {time.monotonic() - start_time:.0f} s"
                )
                return None
            if "unavailable_ranges" in page:
                time.sleep(2)  # Lets the discarded page leave the connection before the next read.
        return (
            f"{read_count} reads in {READ_SECONDS} s returned {len(document_ids)} of "
            f"{DOCUMENT_COUNT} documents; "
            f"unavailable_ranges is {page.get('unavailable_ranges')}, and health is "
            f"{get_health(url)}"
        )


if __name__ == "__main__":
    run_reproduction(main)
