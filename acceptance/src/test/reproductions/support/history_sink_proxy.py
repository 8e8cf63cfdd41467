"""An HTTP proxy before the queue that loses, delays and duplicates append requests, and loses
responses.
"""

import http.client
import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from cluster import BASE_PORT, NETWORK_ERRORS


def start_sink_proxy(queue_url, record_fault):
    """Returns the proxy's URL. record_fault receives the kind of each injected fault."""
    rng = random.Random(0)

    def forward_request(path, body):
        connection = http.client.HTTPConnection(urlsplit(queue_url).netloc, timeout=20)
        try:
            connection.request("POST", path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()
        except NETWORK_ERRORS:
            return 503, b"{}"
        finally:
            connection.close()

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            fault = rng.choices(
                [
                    None,
                    "sink_lost_request",
                    "sink_lost_response",
                    "sink_late_request",
                    "sink_duplicate",
                ],
                [200, 1, 1, 1, 1],
            )[0]
            if fault:
                record_fault(fault)
            if fault in ("sink_late_request", "sink_duplicate"):
                timer = threading.Timer(
                    rng.choice([0.05, 0.1, 1, 15]), forward_request, (self.path, body)
                )
                timer.daemon = True
                timer.start()
            if fault not in ("sink_lost_request", "sink_late_request"):
                status, payload = forward_request(self.path, body)
            if fault not in (None, "sink_duplicate"):
                self.close_connection = True
                return
            self.send_response(status)
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 50), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{BASE_PORT + 50}"
