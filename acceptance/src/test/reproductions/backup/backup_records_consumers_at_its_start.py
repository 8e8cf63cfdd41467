"""O6, docs/backup.md#reconciling-a-consumer: restore reports 0 undelivered events for a consumer
that lacks writes of the backup.

A proxy delays the backup's first request for the index while 50 writes are saved, which the
consumer never reads.
--control saves them before the backup.
"""

import json
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, send_request

WRITE_COUNT = 50


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url, written = cluster.urls[0], threading.Event()
        send_checked(
            url, "PUT", "/listings", {"mappings": {"properties": {"price": {"type": "long"}}}}
        )
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})

        def write_documents():
            written.set()
            for number in range(WRITE_COUNT):
                send_checked(url, "PUT", f"/listings/_doc/L{number}", {"price": number})

        class Proxy(BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path.startswith("/listings/_backup") and not written.is_set():
                    write_documents()
                status, response = send_request(url, "GET", self.path)
                payload = json.dumps(response).encode()
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(payload)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(payload)

        if CONTROL:
            write_documents()
        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 50), Proxy).serve_forever,
            daemon=True,
        ).start()
        backup_directory = str(cluster.directory / "backup")
        subprocess.run(
            [
                "bin/cedarline",
                "backup",
                backup_directory,
                f"--url=http://127.0.0.1:{BASE_PORT + 50}",
            ],
            check=True,
        )
        send_checked(url, "DELETE", "/_feed/pricing")
        send_checked(url, "DELETE", "/listings")
        output = subprocess.run(
            ["bin/cedarline", "restore", backup_directory, f"--url={url}"],
            check=True,
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
        assert send_checked(url, "GET", "/listings/_count")["count"] == WRITE_COUNT
        reported_count = int(re.search(r"with the (\d+) events that it had not", output)[1])
        if reported_count < WRITE_COUNT:
            return (
                f"restore reports {reported_count} undelivered events, but the backup has "
                f"{WRITE_COUNT} writes that the consumer never got"
            )


run_reproduction(main)
