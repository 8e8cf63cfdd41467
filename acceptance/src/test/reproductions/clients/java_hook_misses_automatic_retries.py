"""C5, C6: with setAutomaticRetriesDisabled(false), IdempotentTransport does not notice a resend,
and an item is doubled.

A gateway answers 503 to a bulk that was saved. HttpClient resends it below the transport, the
overloaded node answers the item with 429, and BulkIngester sends it under a new key. --control
keeps the builder's default, so that the transport itself resends. OPENSEARCH_JAVA_CLASSPATH has
opensearch-java 3.11.1 and its dependencies.
"""

import http.server
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import SUPPORT_DIRECTORY, find_java, read_classpath, read_feed

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, send_request


def send_while_overloaded(cluster, send):
    """Calls send(url) while the shard's writes time out, so that its coordinator answers further
    items with 429.
    """
    leader = cluster.find_leader()
    with ThreadPoolExecutor(64) as executor:
        for follower in (node for node in cluster.nodes if node is not leader):
            executor.submit(cluster.pause, follower, 5)
        time.sleep(0.05)
        for timeout in ["1500ms"] * 4 + ["10s"] * 40:
            executor.submit(
                send_request, leader["url"], "DELETE", f"/listings/_doc/missing?timeout={timeout}"
            )
        time.sleep(3)
        return send(leader["url"])


def main():
    item_statuses = []

    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))

            def send(url):
                return send_request(
                    url,
                    "POST",
                    self.path,
                    body,
                    {"Idempotency-Key": self.headers["Idempotency-Key"]},
                )

            status, response = (
                send_while_overloaded(cluster, send)
                if len(item_statuses) == 1
                else send(cluster.urls[0])
            )
            item_statuses.append(response["items"][0]["index"]["status"])
            status, payload = (
                (503, b"{}") if len(item_statuses) == 1 else (status, json.dumps(response).encode())
            )
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

    ports = (BASE_PORT + 90, BASE_PORT + 91)
    for port in ports:
        threading.Thread(
            target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Gateway).serve_forever,
            daemon=True,
        ).start()
    with Cluster(3, memory="3gb", cores=3) as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        send_checked(cluster.urls[0], "PUT", "/_feed/audit", {"index": "listings"})
        subprocess.run(
            [
                find_java(),
                "-Xmx512m",
                "-cp",
                f"{read_classpath()}:{os.environ['OPENSEARCH_JAVA_CLASSPATH']}",
                str(SUPPORT_DIRECTORY / "HookWithAutomaticRetries.java"),
                *(f"http://127.0.0.1:{port}" for port in ports),
                str(CONTROL),
            ],
            check=True,
            timeout=150,
            stderr=subprocess.DEVNULL,
        )
        if item_statuses[1:2] != [429]:
            raise RuntimeError(f"the resend did not get a 429: {item_statuses}")
        event_count = len(read_feed(cluster.urls[0], "audit"))
        print(f"item statuses at the node: {item_statuses}; events: {event_count}")
        return (
            None
            if event_count == 1
            else (
                f"one item of a BulkIngester made {event_count} events; the node answered "
                f"{item_statuses}"
            )
        )


run_reproduction(main)
