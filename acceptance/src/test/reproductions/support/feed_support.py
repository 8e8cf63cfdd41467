"""Shared code of the feed reproductions: bulk writes, process checks and a sink from
docs/sink-protocol.md.
"""

import copy
import http.server
import json
import re
import threading
import time

from cluster import send_request

HASH_COUNT = 1 << 32


def write_documents(url, index, document_ids, source):
    """Indexes source under each id, and retries the items that get a 429."""
    pending = list(document_ids)
    source_line = json.dumps(source)
    for _ in range(200):
        body = "".join(
            f'{{"index":{{"_id":"{document_id}"}}}}\n{source_line}\n' for document_id in pending
        )
        status, response = send_request(url, "POST", f"/{index}/_bulk", body.encode(), timeout=120)
        statuses = (
            [item["index"]["status"] for item in response["items"]]
            if status == 200
            else [status] * len(pending)
        )
        if any(each not in (200, 201, 429) for each in statuses):
            raise RuntimeError(f"bulk failed with statuses {set(statuses)}")
        pending = [
            document_id for document_id, each in zip(pending, statuses, strict=False) if each == 429
        ]
        if not pending:
            return
        time.sleep(0.2)
    raise TimeoutError(f"{len(pending)} items still get a 429")


def get_heap_option(member):
    return next(option for option in member["command"] if option.startswith("-Xmx"))


def find_log_lines(cluster, pattern):
    paths = [
        cluster.directory / "launcher.log",
        *(cluster.directory / "data" / "logs").glob("*.log"),
    ]
    return [
        f"{path.stem}: {line[:400]}"
        for path in paths
        for line in path.read_text(errors="replace").splitlines()
        if re.search(pattern, line)
    ]


def replace_range(entries, low, high, value):
    """Sets the hashes from low to before high in entries, a sorted list of (start, end, value)."""
    return [
        *((start, min(end, low), each) for start, end, each in entries if start < low),
        (low, high, value),
        *((max(start, high), end, each) for start, end, each in entries if end > high),
    ]


class Sink:
    """An in-memory sink for one consumer. It waits delay_seconds before each request that has
    events.
    """

    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}"
        self.lock = threading.Lock()
        self.cursor = [(0, HASH_COUNT, None)]
        self.tokens = []
        self.event_ids = []
        self.delay_seconds = 0
        self.is_available = True
        self.sinks_by_topic = {}  # These answer in place of this sink, at its address.
        default_sink = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def do_POST(self):
                sink = default_sink.sinks_by_topic.get(self.path.split("/")[2], default_sink)
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if any(batch["events"] for batch in request["batches"]):
                    time.sleep(sink.delay_seconds)
                status, response = sink.create_response(request)
                body = json.dumps(response).encode()
                self.wfile.write(
                    b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)
                )

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def create_response(self, request):
        return (200, self.apply_request(request)) if self.is_available else (503, {})

    def apply_request(self, request):
        with self.lock:
            return {
                "version": 1,
                "results": [self.apply_batch(batch) for batch in request["batches"]],
            }

    def apply_batch(self, batch):
        low, last = (int(bound, 16) for bound in batch["range"].split("-"))
        high = last + 1
        parts = [
            (max(start, low), min(end, high), batch["start"] if position is None else position)
            for start, end, position in self.cursor
            if start < high and end > low
        ]
        is_accepted = all(position == batch["from"] for _, _, position in parts)
        if is_accepted:
            parts = [(low, high, batch["to"])]
            self.cursor = replace_range(self.cursor, *parts[0])
            self.event_ids += [event["event_id"] for event in batch["events"]]
            if batch["to"] > batch["from"]:
                self.tokens = replace_range(self.tokens, low, high, batch.get("token"))
        return {
            "accepted": is_accepted,
            "cursor": [
                {"range": f"{start:08x}-{end - 1:08x}", "position": position}
                for start, end, position in parts
            ],
            "tokens": [
                {"range": f"{max(start, low):08x}-{min(end, high) - 1:08x}", "token": token}
                for start, end, token in self.tokens
                if token and start < high and end > low
            ],
        }

    def create_backup(self):
        with self.lock:
            return copy.deepcopy((self.cursor, self.tokens, self.event_ids))

    def restore_backup(self, backup):
        with self.lock:
            self.cursor, self.tokens, self.event_ids = copy.deepcopy(backup)
