"""Request and cluster helpers that the reproductions in this directory share."""

import base64
import contextlib
import http.client
import json
import multiprocessing
import os
import re
import signal
import ssl
from urllib.parse import urlsplit

from cluster import (
    NETWORK_ERRORS,
    Cluster,
    send_checked,
    send_request,
    wait_until,
)

NO_RESPONSE = -1


def try_request(url, method, path, body=None, headers=None, timeout=30):
    """Returns (status, body). status is NO_RESPONSE after a network error or a timeout."""
    try:
        return send_request(url, method, path, body, headers, timeout)
    except NETWORK_ERRORS:
        return NO_RESPONSE, {}


def send_bulk(url, path, lines, headers=None):
    """Returns the result object of each item."""
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    status, response = send_request(url, "POST", path, body, headers, timeout=90)
    if status != 200:
        raise RuntimeError(f"POST {path}: {status} {json.dumps(response)[:300]}")
    return [next(iter(item.values())) for item in response["items"]]


def read_events(url, consumer):
    events, body = [], {}
    for _ in range(1000):
        page = send_checked(url, "POST", f"/_feed/{consumer}/_read", body)
        events += page["events"]
        body["cursor"] = page["cursor"]
        if page["caught_up"]:
            return events
    raise RuntimeError(f"consumer {consumer} is not caught up after 1000 pages")


@contextlib.contextmanager
def freeze_nodes(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def find_log_lines(cluster, pattern):
    paths = [
        cluster.directory / "launcher.log",
        *(cluster.directory / "data" / "logs").glob("*.log"),
    ]
    return [
        f"{path.stem}: {line[:300]}"
        for path in paths
        for line in path.read_text(errors="replace").splitlines()
        if re.search(pattern, line)
    ]


class SecureCluster(Cluster):
    def __init__(self):
        super().__init__(3, memory="3gb", cores=3, options=["--secure"])
        self.process_ids = multiprocessing.RawArray("i", 3)

    def restart(self, member):
        super().restart(member)
        self.process_ids[self.nodes.index(member)] = member["pid"]

    def send_request(self, node_index, method, path, body=None, login=None):
        """Authenticates with login ("name:password"), or else with the admin key."""
        directory = self.directory / "data" / "security"
        authorization = (
            f"Basic {base64.b64encode(login.encode()).decode()}"
            if login
            else f"ApiKey {(directory / 'admin.apikey').read_text().strip()}"
        )
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        address = urlsplit(self.urls[node_index]).netloc
        with contextlib.closing(
            http.client.HTTPSConnection(address, timeout=60, context=context)
        ) as connection:
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json", "Authorization": authorization},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())

    def wait_for_green(self):
        wait_until(
            lambda: all(
                self.send_request(index, "GET", "/_cluster/health")[1].get("status") == "green"
                for index in range(3)
            ),
            90,
            "green health",
        )
