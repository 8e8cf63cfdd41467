"""Shared by the reproduction scripts for the clients, the loader and the Kafka relay."""

import http.client
import http.server
import os
import subprocess
import threading
from pathlib import Path
from urllib.parse import urlsplit

from cluster import send_checked

SUPPORT_DIRECTORY = Path(__file__).resolve().parent
COMMAND_ENVIRONMENT = {**os.environ, "CEDARLINE_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"}


def find_java():
    return subprocess.check_output(
        ["bash", "-c", "source bin/find-jdk.sh; echo $JAVA_HOME/bin/java"], text=True
    ).strip()


def read_classpath():
    return Path("cli/target/classpath.txt").read_text().strip()


def run_java_source(file_name, *arguments, timeout=170):
    """Runs a source file beside this module with the checkout's jars, and returns its standard
    output.
    """
    command = [
        find_java(),
        "-Xmx512m",
        "-cp",
        read_classpath(),
        str(SUPPORT_DIRECTORY / file_name),
        *arguments,
    ]
    return subprocess.run(
        command, stdout=subprocess.PIPE, text=True, check=True, timeout=timeout
    ).stdout


def start_load(cluster, url, file, index, *options, executable="bin/cedarline"):
    command = [
        executable,
        "load",
        str(file),
        "--index",
        index,
        "--url",
        url,
        "--state-directory",
        str(cluster.directory / "load-state"),
        *options,
    ]
    return subprocess.Popen(
        command,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=COMMAND_ENVIRONMENT,
    )


def run_load(cluster, url, file, index, *options, executable="bin/cedarline"):
    """Returns (exit code, output)."""
    process = start_load(cluster, url, file, index, *options, executable=executable)
    output = process.communicate(timeout=170)[0]
    return process.returncode, output


def read_feed(url, consumer):
    """Returns all events from the committed position of consumer."""
    events, request = [], {"max_events": 10000}
    while True:
        page = send_checked(url, "POST", f"/_feed/{consumer}/_read", request)
        events += page["events"]
        request["cursor"] = page["cursor"]
        if page["caught_up"]:
            return events


def start_http_proxy(port, target_url, on_response):
    """Forwards each request unchanged. If on_response(method, path) returns False, the response is
    lost.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection = http.client.HTTPConnection(urlsplit(target_url).netloc, timeout=120)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            payload = response.read()
            connection.close()
            if on_response(self.command, self.path) is False:
                self.close_connection = True
                return
            self.send_response(response.status)
            self.send_header("Content-Type", response.getheader("Content-Type", "application/json"))
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"
