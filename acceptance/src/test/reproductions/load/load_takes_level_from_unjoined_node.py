"""C7, B2, R9: `load` runs behind a load balancer while one of three nodes has an empty disk and has
not joined. That node reports feature level 2, so `load` ignores the index's record, loads a file
with ids again, doubles its events and reverts a later edit.

The balancer sends each request to a random node. Each run has a new state directory, as on a new
machine. The replacement node waits for its `cluster-uuid`. --control keeps the node's disk.
"""

import http.client
import http.server
import random
import shutil
import threading

from operations_support import (
    Deployment,
    call_checked,
    read_feed,
    run_checked,
    run_command,
)

from cluster import BASE_PORT, CONTROL, run_reproduction

ROW_COUNT = 20
MAX_RUN_COUNT = 15
BALANCER_PORT = BASE_PORT + 20


class Balancer(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + random.randrange(3))
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        payload = response.read()
        connection.close()
        self.send_response(response.status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(payload)))
        self.end_headers()
        self.wfile.write(payload)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = forward_request

    def log_message(self, *_):
        pass


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, replaced_node = nodes[0].url, nodes[2]
        server = http.server.ThreadingHTTPServer(("127.0.0.1", BALANCER_PORT), Balancer)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        call_checked(url, "PUT", "/listings")
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        path = deployment.directory / "listings.csv"
        path.write_text("id,price\n" + "".join(f"L{n},100\n" for n in range(ROW_COUNT)))
        command = ["load", path, "--index", "listings", "--id-field", "id"]
        command += ["--url", f"http://127.0.0.1:{BALANCER_PORT}", "--state-directory"]
        run_checked(*command, deployment.directory / "first")
        call_checked(url, "PUT", "/listings/_doc/L0", {"id": "L0", "price": 80})
        replaced_node.kill()
        if not CONTROL:
            shutil.rmtree(replaced_node.data_directory)
            replaced_node.cluster_uuid = None
        replaced_node.start().wait_for_port()
        for number in range(MAX_RUN_COUNT):
            exit_code, output = run_command(*command, deployment.directory / f"state-{number}")
            print(exit_code, output.splitlines()[-1][:160])
            event_count = len(read_feed(url, "audit")[0])
            if event_count != ROW_COUNT + 1:
                price = call_checked(url, "GET", "/listings/_doc/L0")["_source"]["price"]
                return (
                    f"a repeated load exits with {exit_code}; the feed has {event_count} events, "
                    f"expected {ROW_COUNT + 1}; the edited price is {price}, expected 80"
                )


run_reproduction(main)
