"""An HTTP proxy that delays the end of a backup."""

import http.server
import threading
import urllib.request

from cluster import BASE_PORT

PROXY_PORT = BASE_PORT + 90


def start_proxy(url, callback, read_number=2):
    """Forwards to url. Calls callback before read read_number of the tasks; an index has two."""
    task_reads = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            if self.path.endswith("/_backup/_tasks"):
                task_reads.append(self.path)
                if len(task_reads) == read_number:
                    callback()
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            request = urllib.request.Request(url + self.path, body, headers, method=self.command)
            try:
                response = urllib.request.urlopen(request)
            except urllib.error.HTTPError as error:
                response = error
            payload = response.read()
            self.send_response(response.status)
            for name, value in response.headers.items():
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_POST = forward_request

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
