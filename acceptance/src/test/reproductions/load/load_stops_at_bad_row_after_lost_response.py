"""C8, W14: after one lost response, load stops with exit code 1 at a bad row, instead of reporting
it and loading the rest.

The bad row exceeds index.mapping.total_fields.limit. --control loses no response.
"""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, send_request

ROW_COUNT = 100_000


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url, dropped = cluster.urls[0], threading.Event()
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"index.mapping.total_fields.limit": 20},
                "mappings": {"properties": {"price": {"type": "long"}}},
            },
        )

        class Proxy(BaseHTTPRequestHandler):
            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, response = send_request(url, self.command, self.path, body or None)
                if (
                    b"extra0" in body
                    and "_bulk" in self.path
                    and not CONTROL
                    and not dropped.is_set()
                ):
                    return dropped.set()
                payload = json.dumps(response).encode()
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(payload)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(payload)

            do_GET = do_POST = do_PUT = forward_request

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 50), Proxy).serve_forever,
            daemon=True,
        ).start()
        rows = [{"_id": f"L{number}", "price": number} for number in range(ROW_COUNT)]
        rows[5].update({f"extra{number}": 1 for number in range(30)})
        input_path = cluster.directory / "listings.ndjson"
        input_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        exit_code = subprocess.run(
            [
                "bin/cedarline",
                "load",
                str(input_path),
                "--index=listings",
                f"--url=http://127.0.0.1:{BASE_PORT + 50}",
            ]
        ).returncode
        assert CONTROL or dropped.is_set()
        send_checked(url, "POST", "/listings/_refresh")
        document_count = send_checked(url, "GET", "/listings/_count")["count"]
        if (exit_code, document_count) != (3, ROW_COUNT - 1):
            return (
                f"load exited with {exit_code}, and loaded {document_count} of {ROW_COUNT - 1} "
                "valid rows"
            )


run_reproduction(main)
