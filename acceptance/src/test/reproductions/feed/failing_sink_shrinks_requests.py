"""operations-111, B8: requests to a sink with a fast link shrink to the minimum if it takes 1 s for
each request and answers every third with 503. The backlog then drains many times more slowly than
in 0.4.0. --control sends each 503 without the delay. NODE_EXECUTABLE selects another release.
"""

import contextlib
import http.server
import itertools
import json
import os
import threading
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    write_documents,
)

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

EVENT_COUNT = 12000
LATENCY_SECONDS = 1.05
TIMEOUT_SECONDS = 60
PROXY_PORT = BASE_PORT + 20


def start_proxy(queue_url, request_sizes):
    request_numbers = itertools.count(1)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            fails = next(request_numbers) % 3 == 0
            if len(body) > 4096:
                request_sizes.append(len(body) >> 10)
            time.sleep(0 if fails and CONTROL else LATENCY_SECONDS)
            status, response = (503, {}) if fails else call_api(queue_url, "POST", self.path, body)
            payload = json.dumps(response).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(payload)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(payload)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def main():
    executable = os.environ.get("NODE_EXECUTABLE", CURRENT_EXECUTABLE)
    with Deployment() as deployment:
        queue_url = deployment.start_queue(9, executable).url
        url = deployment.form_cluster(1, executable=executable)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        sink = {"type": "queue", "url": f"http://127.0.0.1:{PROXY_PORT}", "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        documents = [(f"L{number}", {"text": "lamp " * 200}) for number in range(EVENT_COUNT)]
        write_documents(url, "listings", documents)

        def get_lag():
            return call_checked(url, "GET", "/_feed/pricing")["lag_events"]

        request_sizes, start_time = [], time.monotonic()
        start_proxy(queue_url, request_sizes)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: get_lag() == 0, TIMEOUT_SECONDS, "lag of 0")
        print(f"{time.monotonic() - start_time:.0f} s; request sizes in KiB: {request_sizes}")
        if lag := get_lag():
            return (
                f"{lag} of {EVENT_COUNT} events are undelivered after {TIMEOUT_SECONDS} s,"
                f" and requests have shrunk to {min(request_sizes)} KiB"
            )


run_reproduction(main)
