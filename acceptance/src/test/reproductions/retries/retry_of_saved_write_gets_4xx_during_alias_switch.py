"""C2, W3, H11: between the two steps of an alias switch, the keyed retry of a saved write gets a
final 400 or 404.

docs/api.md tells a client to stop at such a status, so it takes the saved write for refused. The
original response or a 503 is right. The Java client, whose first response a proxy drops, reports
the saved write as Rejected, for which docs/client.md says to make a new Write.
--control moves the alias in one request.
"""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from clients_support import SUPPORT_DIRECTORY
from history_support import FaultCluster, create_uuid7, get_error_type

from cluster import BASE_PORT, CONTROL, run_reproduction, send_checked, send_request


def switch_alias(url, alias, first_step):
    actions = {
        "add": {"index": f"{alias}-2", "alias": alias},
        "remove": {"index": f"{alias}-1", "alias": alias},
    }
    send_checked(
        url,
        "POST",
        "/_aliases",
        {"actions": [{step: actions[step]} for step in (actions if CONTROL else [first_step])]},
    )


def write_with_java_client(node, alias):
    """Returns the class of the client's result. The proxy switches alias, instead of returning the
    first response.
    """

    class Proxy(BaseHTTPRequestHandler):
        request_count = 0

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            status, response = send_request(node["url"], "POST", self.path, body)
            Proxy.request_count += 1
            if Proxy.request_count == 1:
                return switch_alias(node["url"], alias, "add")
            payload = json.dumps(response).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

    threading.Thread(
        target=HTTPServer(("127.0.0.1", BASE_PORT + 50), Proxy).serve_forever, daemon=True
    ).start()
    command = node["command"]
    return subprocess.run(
        [
            command[0],
            "-cp",
            command[command.index("-cp") + 1],
            str(SUPPORT_DIRECTORY / "WriteResultType.java"),
            f"http://127.0.0.1:{BASE_PORT + 50}",
            alias,
        ],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
    ).stdout.strip()


def main():
    with FaultCluster(1) as cluster:
        url, failures = cluster.urls[0], []
        for alias in ("add-first", "remove-first", "java"):
            send_checked(url, "PUT", f"/{alias}-1", {"aliases": {alias: {}}})
            send_checked(url, "PUT", f"/{alias}-2")
        for first_step in ("add", "remove"):
            alias = f"{first_step}-first"
            write = (
                url,
                "PUT",
                f"/{alias}/_doc/L1?require_alias=true",
                {"price": 10},
                {"Idempotency-Key": create_uuid7()},
            )
            original = send_request(*write)
            assert original[0] == 201
            switch_alias(url, alias, first_step)
            retry = send_request(*write)
            if retry != original and retry[0] != 503:
                failures.append(
                    f"{alias}: the retry of a saved write gets {retry[0]} "
                    f"{get_error_type(retry[1])}"
                )
        result = write_with_java_client(cluster.nodes[0], "java")
        assert send_checked(url, "GET", "/java-1/_doc/L1")["found"]
        if result not in ("Saved", "Unknown"):
            failures.append(f"the Java client reports a saved write as {result}")
        return "; ".join(failures) or None


run_reproduction(main)
