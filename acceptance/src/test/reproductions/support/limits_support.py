"""Helpers that the scripts in this directory share."""

import base64
import http.client
import json
import re
import socket
import ssl
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from cluster import BASE_PORT, NETWORK_ERRORS, is_running, send_request


def try_request(url, method, path, body=None, timeout=30, headers=None):
    """Returns (status, parsed body), or (None, the error's text) after a network error."""
    try:
        return send_request(url, method, path, body, headers, timeout)
    except NETWORK_ERRORS as error:
        return None, f"{type(error).__name__}: {error}"


def log_request(url, method, path, body=None, timeout=30, length=220, label=""):
    """Like try_request, and prints the status, the latency and the first length characters of the
    response.
    """
    start_time = time.monotonic()
    status, response = try_request(url, method, path, body, timeout)
    error = response.get("error") if isinstance(response, dict) else None
    shown = error.get("reason", error) if isinstance(error, dict) else response
    print(
        f"{label}{method} {path[:90]}: {status} in {time.monotonic() - start_time:.1f} s "
        f"{json.dumps(shown)[:length]}"
    )
    return status, response


def list_stopped_nodes(cluster):
    return [node["name"] for node in cluster.nodes if not is_running(node)]


def get_cpu_seconds(member):
    fields = Path(f"/proc/{member['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def restart_all_nodes(cluster):
    for node in cluster.nodes:
        if is_running(node):
            cluster.kill(node)
    for node in cluster.nodes:
        cluster.restart(node)


def print_log_matches(
    cluster, pattern=r"ERROR|OutOfMemory|Terminating", max_count=4, context_line_count=3
):
    for path in sorted(cluster.directory.glob("**/*.log")):
        if not re.fullmatch(r"\d+\.log", path.name):
            lines = path.read_text(errors="replace").splitlines()
            for index in [index for index, line in enumerate(lines) if re.search(pattern, line)][
                :max_count
            ]:
                for line in lines[index : index + 1 + context_line_count]:
                    print(f"  {path.name}: {line[:260]}")


class SecureClient:
    """Sends requests to a cluster that was started with --secure, over one keep-alive connection
    per thread and URL.
    """

    def __init__(self, cluster):
        self.security_directory = cluster.directory / "data" / "security"
        self.context = ssl.create_default_context(cafile=self.security_directory / "ca.crt")
        self.admin = "ApiKey " + (self.security_directory / "admin.apikey").read_text().strip()
        self.default_url = cluster.urls[0]
        self.thread_state = threading.local()

    def send_request(
        self, authorization, method, path, body=None, url=None, headers=None, timeout=30
    ):
        """Returns (status, body). The body is parsed if it is JSON."""
        url = url or self.default_url
        connections = self.thread_state.__dict__
        connection = connections.pop(url, None) or http.client.HTTPSConnection(
            urlsplit(url).netloc, context=self.context, timeout=timeout
        )
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection.request(
            method,
            path,
            body,
            {
                "Content-Type": "application/json",
                **(headers or {}),
                **({"Authorization": authorization} if authorization else {}),
            },
        )
        response = connection.getresponse()
        payload = response.read()
        connections[url] = connection
        is_json = payload and "json" in response.getheader("content-type", "")
        return response.status, json.loads(payload) if is_json else payload.decode(errors="replace")

    def create_api_key(self, name, **definition):
        status, response = self.send_request(
            self.admin, "PUT", f"/_security/api_keys/{name}", definition
        )
        if status != 200:
            raise RuntimeError(f"cannot create API key {name}: {status} {response}")
        return "ApiKey " + response["api_key"]


def encode_basic(user_name, password):
    return "Basic " + base64.b64encode(f"{user_name}:{password}".encode()).decode()


def encode_bulk(documents):
    """Encodes (id, source) pairs as index actions."""
    return "".join(
        json.dumps({"index": {"_id": str(document_id)}}) + "\n" + json.dumps(source) + "\n"
        for document_id, source in documents
    ).encode()


def start_upload(byte_count: int) -> socket.socket:
    """Sends all but the last byte of a bulk, which then holds request memory."""
    connection = socket.create_connection(("127.0.0.1", BASE_PORT))
    head = f"POST /_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Length: {byte_count + 1}\r\n"
    connection.sendall(f"{head}Content-Type: application/json\r\n\r\n".encode() + b" " * byte_count)
    time.sleep(0.015)
    return connection
