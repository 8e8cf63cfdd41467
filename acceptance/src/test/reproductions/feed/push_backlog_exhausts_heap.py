"""Push consumers with a backlog exhaust the heap of every node that leads their shard (L2, K2, B8,
R15).

The requests of push consumers have no memory budget. The sink follows the protocol, but takes 1 to
8 s for each append. CONSUMER_COUNT, DOCUMENT_BYTES and MEMORY select the size. With --control,
there are 2 consumers.
"""

import http.server
import json
import os
import random
import re
import threading
import time

from feed_support import find_log_lines, get_heap_option, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, is_running, run_reproduction, send_checked

CONSUMER_COUNT = 2 if CONTROL else int(os.environ.get("CONSUMER_COUNT", 64))
DOCUMENT_BYTES = int(os.environ.get("DOCUMENT_BYTES", 4_000_000))
BACKLOG_BYTES = 40_000_000
BATCH_HEADER = re.compile(rb'"range":"([0-9a-f-]+)","start":(\d+),"from":(\d+),"to":(\d+)')
TOKEN = re.compile(rb'"token":"(\d+)"')
positions_by_path = {}
tokens_by_path = {}
positions_lock = threading.Lock()


class SlowSinkHandler(http.server.BaseHTTPRequestHandler):
    """Keeps one position for each topic, which suffices for an index of one shard, and discards the
    events.
    """

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        header = self.rfile.read(int(self.headers["Content-Length"]))[:500]
        hash_range, *numbers = BATCH_HEADER.search(header).groups()
        start, first, end = map(int, numbers)
        if end > first:
            time.sleep(random.uniform(1, 8))
        with positions_lock:
            is_accepted = positions_by_path.setdefault(self.path, start) == first
            if is_accepted:
                positions_by_path[self.path] = end
                if token := TOKEN.search(header):
                    tokens_by_path[self.path] = [
                        {"range": hash_range.decode(), "token": token[1].decode()}
                    ]
            tokens = tokens_by_path.get(self.path, [])
            cursor = [{"range": hash_range.decode(), "position": positions_by_path[self.path]}]
        body = json.dumps(
            {
                "version": 1,
                "results": [{"accepted": is_accepted, "cursor": cursor, "tokens": tokens}],
            }
        ).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class SinkServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        pass


def main():
    with Cluster(3, memory=os.environ.get("MEMORY", "2500mb"), cores=6) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        for number in range(CONSUMER_COUNT):
            sink = {
                "type": "queue",
                "url": f"http://127.0.0.1:{BASE_PORT + 50}",
                "topic": f"topic{number}",
            }
            send_checked(
                url,
                "PUT",
                f"/_feed/consumer{number}",
                {"index": "listings", "include_before": True, "sink": sink},
            )
        ids_per_bulk = max(1, 1_000_000 // DOCUMENT_BYTES)
        for revision in range(BACKLOG_BYTES // (ids_per_bulk * DOCUMENT_BYTES)):
            write_documents(
                url,
                "listings",
                range(ids_per_bulk),
                {"revision": revision, "text": "x" * DOCUMENT_BYTES},
            )
        if not all(map(is_running, cluster.nodes)):
            raise RuntimeError("a node exited before the sink started")

        server = SinkServer(("127.0.0.1", BASE_PORT + 50), SlowSinkHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline and sum(map(is_running, cluster.nodes)) > 1:
            time.sleep(0.5)
        if exited_names := [node["name"] for node in cluster.nodes if not is_running(node)]:
            return (
                f"{exited_names} of 3 nodes ({get_heap_option(cluster.nodes[0])}) exited after "
                "the sink returned:"
                f" {find_log_lines(cluster, 'OutOfMemory')}"
            )


run_reproduction(main)
