"""F5, K3, F11: a shard trims history that a refilling sink still needs, after it has accepted that
sink's cursor.

The consumer moves to an empty sink while all its history is retained. That sink stores the first
batch and then has a short outage, during which writes continue. index.feed.retention_bytes is 8mb
instead of 64mb, to keep the data small.
--restored-sink keeps one sink, and rolls it back to empty instead.
--control gives the same outage, at the same position, to a consumer that never had another sink.
"""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from history_support import FaultCluster

from cluster import BASE_PORT, CONTROL, run_reproduction, send_checked, wait_until

RESTORES_SINK = "--restored-sink" in sys.argv


class Sink(BaseHTTPRequestHandler):
    """Follows the append rule for one shard. Unless is_recovered, it answers 503 once it holds an
    event.
    """

    position, token, ids, is_recovered = None, None, [], False

    def do_POST(self):
        (batch,) = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["batches"]
        status, response = 503, {}
        if Sink.is_recovered or not Sink.ids:
            position = batch["start"] if Sink.position is None else Sink.position
            if is_accepted := position == batch["from"]:
                Sink.position = position = batch["to"]
                Sink.token = batch.get("token", Sink.token)
                Sink.ids += [int(event["id"]) for event in batch["events"]]
            status, response = (
                200,
                {
                    "version": 1,
                    "results": [
                        {
                            "accepted": is_accepted,
                            "cursor": [{"range": batch["range"], "position": position}],
                            "tokens": [{"range": batch["range"], "token": Sink.token}]
                            if Sink.token
                            else [],
                        }
                    ],
                },
            )
        body = json.dumps(response).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def main():
    threading.Thread(
        target=HTTPServer(("127.0.0.1", BASE_PORT + 50), Sink).serve_forever, daemon=True
    ).start()
    sink = {"type": "queue", "url": f"http://127.0.0.1:{BASE_PORT + 50}", "topic": "audit"}
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]

        def write_documents(numbers):
            for number in numbers:
                send_checked(url, "PUT", f"/listings/_doc/{number}", {"text": "x" * 100_000})

        def get_status():
            return send_checked(url, "GET", "/_feed/audit")

        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"feed.retention_bytes": "8mb"}, "mappings": {"dynamic": False}},
        )
        write_documents(range(60))
        Sink.is_recovered = RESTORES_SINK and not CONTROL
        first_sink = sink if CONTROL or RESTORES_SINK else {**sink, "url": cluster.queue["url"]}
        send_checked(
            url,
            "PUT",
            "/_feed/audit",
            {"index": "listings", "start": "earliest", "sink": first_sink},
        )
        if not CONTROL:
            wait_until(lambda: get_status()["lag_events"] == 0, 60, "delivery to the first sink")
            time.sleep(3)
            Sink.position, Sink.token, Sink.ids, Sink.is_recovered = None, None, [], False
            if not RESTORES_SINK:
                send_checked(url, "PUT", "/_feed/audit/_sink", sink)
        wait_until(
            lambda: Sink.ids and get_status()["state"] == "retrying", 60, "first batch and outage"
        )
        before = get_status()
        write_documents(range(60, 140))
        time.sleep(6)
        Sink.is_recovered = True
        wait_until(
            lambda: len(Sink.ids) == 140 or get_status()["state"] == "failed",
            60,
            "end of the refill",
        )
        if Sink.ids != list(range(140)):
            return (
                f"the refill had begun (lag_events {before['lag_events']}, retained_bytes "
                f"{before['retained_bytes']}), "
                f"but the sink ends with {len(Sink.ids)} of 140 events: "
                f"{get_status()['last_error']}"
            )


run_reproduction(main)
