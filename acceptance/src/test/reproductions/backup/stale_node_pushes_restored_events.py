"""operations-43 (B2, O6): a node that misses the pause of a restored consumer pushes its restored
events without the sink's former cursor, so the sink gets them twice.

One fsync of that node's cluster state takes 8 s, when `restore` sends the pause. --control delays
none. Needs a C compiler.
"""

import json
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from core_support import FaultInjector
from operations_support import call_api, call_checked, run_checked, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, wait_until

EVENT_COUNT = 600
SYNC_DELAY_MILLIS = 8000


def start_proxy(target_url: str, pause_listener) -> str:
    """Returns the URL of a proxy that calls pause_listener before it forwards a _pause."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.endswith("/_pause"):
                pause_listener()
            status, response = call_api(target_url, self.command, self.path, body or None)
            payload = json.dumps(response).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_PUT = do_POST = forward_request

    server = ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 40), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main() -> str | None:
    with Cluster(3, memory="3gb") as cluster:
        injector = FaultInjector(cluster, cluster.nodes[2])
        cluster.wait_for_green()
        url = cluster.urls[0]

        def read_topic() -> list[dict]:
            path = "/topics/pricing/events?limit=10000"
            return call_checked(cluster.queue["url"], "GET", path)["events"]

        def deliver_backlog() -> None:
            call_checked(url, "POST", "/_feed/pricing/_resume")
            wait_until(
                lambda: call_checked(url, "GET", "/_feed/pricing")["lag_events"] == 0,
                60,
                "lag of 0",
            )

        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        sink = {"type": "queue", "url": cluster.queue["url"], "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        call_checked(url, "POST", "/_feed/pricing/_pause")
        write_documents(url, "listings", ((f"L{n}", {"price": n}) for n in range(EVENT_COUNT)))
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", url)
        deliver_backlog()
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings")

        def delay_sync() -> None:
            if not CONTROL:
                injector.set_rule(
                    injector.SYNC, injector.DELAY, "cluster-state", SYNC_DELAY_MILLIS, count=1
                )

        run_checked("restore", directory, "--url", start_proxy(url, delay_sync))
        if not CONTROL and injector.get_hit_count() == 0:
            raise RuntimeError("no fsync was delayed")
        time.sleep(SYNC_DELAY_MILLIS / 1000)
        cluster.wait_for_green()
        paused_count = len(read_topic()) - EVENT_COUNT
        deliver_backlog()
        counts = Counter(event["event_id"] for event in read_topic())
        if doubled_count := sum(count > 1 for count in counts.values()):
            return (
                f"{doubled_count} of {EVENT_COUNT} events are twice in the queue; {paused_count}"
                " arrived while the consumer was paused"
            )
        return None


run_reproduction(main)
