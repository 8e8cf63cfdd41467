"""Starts a local cluster from the checkout in the working directory, and signals only its own
processes.
"""

import contextlib
import http.client
import itertools
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from urllib.parse import urlsplit

BASE_PORT = int(os.environ.get("BASE_PORT", 14200))
CONTROL = "--control" in sys.argv
NETWORK_ERRORS = (OSError, http.client.HTTPException)
_thread_state = threading.local()


def create_connection(url):
    scheme, address = urlsplit(url)[:2]
    if scheme == "http":
        return http.client.HTTPConnection(address)
    context = ssl.create_default_context(cafile=os.environ["CEDARLINE_CA_CERTIFICATE"])
    return http.client.HTTPSConnection(address, context=context)


def create_default_headers(url):
    headers = {"Content-Type": "application/json"}
    if urlsplit(url).scheme == "https":
        api_key = Path(os.environ["CEDARLINE_API_KEY_FILE"]).read_text().strip()
        headers["Authorization"] = f"ApiKey {api_key}"
    return headers


def send_request(url, method, path, body=None, headers=None, timeout=30):
    """Returns (status, parsed body) over a per-thread keep-alive connection."""
    connections = _thread_state.__dict__.setdefault("connections", {})
    connection = connections.pop(url, None) or create_connection(url)
    connection.timeout = timeout
    if connection.sock:
        connection.sock.settimeout(timeout)
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    try:
        connection.request(method, path, body, {**create_default_headers(url), **(headers or {})})
        response = connection.getresponse()
        payload = response.read()
    except NETWORK_ERRORS:
        connection.close()
        raise
    connections[url] = connection
    return response.status, json.loads(payload) if payload else None


def send_checked(url, method, path, body=None, timeout=120):
    try:
        status, response = send_request(url, method, path, body, timeout=timeout)
    except ConnectionError:  # The pooled connection may predate a restart.
        status, response = send_request(url, method, path, body, timeout=timeout)
    if status >= 300:
        raise RuntimeError(f"{method} {path}: {status} {json.dumps(response)[:150]}")
    return response


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except NETWORK_ERRORS:
            pass
        time.sleep(0.2)
    raise TimeoutError(f"no {description} within {timeout_seconds} s")


def run_reproduction(main):
    """main returns a description of the violation, or None. Exit code: 1 violation, 0 none, 2
    set-up failure.
    """
    try:
        violation = main()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {type(error).__name__}: {error}")
        sys.exit(2)
    print(f"VIOLATION: {violation}" if violation else "OK")
    sys.exit(1 if violation else 0)


class Cluster:
    def __init__(
        self,
        node_count,
        base_port=BASE_PORT,
        memory="4gb",
        cores=6,
        options=(),
        executable="bin/cedarline",
    ):
        self.directory = Path(tempfile.mkdtemp(prefix="cedarline-"))
        self.log = open(self.directory / "launcher.log", "ab")
        self.restarted, self.proxies = [], []
        self.launcher = subprocess.Popen(
            [
                executable,
                "cluster",
                "up",
                "--nodes",
                str(node_count),
                "--data",
                str(self.directory / "data"),
                "--base-port",
                str(base_port),
                f"--memory={memory}",
                f"--cores={cores}",
                *options,
            ],
            stdout=self.log,
            stderr=self.log,
        )

    def __enter__(self):
        manifest = self.directory / "data" / "cluster.json"
        try:
            wait_until(
                lambda: manifest.exists() or self.launcher.poll() is not None, 400, "cluster.json"
            )
            time.sleep(0.2)
            description = json.loads(manifest.read_text())
        except Exception:
            self.__exit__(*sys.exc_info())
            raise
        self.nodes, self.queue = description["nodes"], description["queue"]
        self.urls = [node["url"] for node in self.nodes]
        return self

    def __exit__(self, error_type, *_):
        for process in self.restarted:
            process.kill()
            process.wait()
        for proxy in self.proxies:
            proxy.kill()
            proxy.join()
        self.launcher.terminate()
        self.launcher.wait(120)
        if error_type is None and not os.environ.get("KEEP_DATA"):
            shutil.rmtree(self.directory)

    def kill(self, member):
        os.kill(member["pid"], signal.SIGKILL)
        time.sleep(0.5)

    def pause(self, member, seconds):
        os.kill(member["pid"], signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            os.kill(member["pid"], signal.SIGCONT)

    def restart(self, member):
        self.restarted.append(subprocess.Popen(member["command"], stdout=self.log, stderr=self.log))
        member["pid"] = self.restarted[-1].pid

    def wait_for_green(self):
        wait_until(
            lambda: all(
                send_request(url, "GET", "/_cluster/health")[1].get("status") == "green"
                for url in self.urls
            ),
            180,
            "green health",
        )

    def find_leader(self):
        rows = send_checked(self.urls[0], "GET", "/_cat/shards?format=json")
        name = next(row["node"] for row in rows if row["prirep"] == "p")
        return next(node for node in self.nodes if node["name"] == name)

    def run_task(self, path, body=None):
        task = send_checked(self.urls[0], "POST", path, body)["task"]

        def get_completed():
            response = send_request(self.urls[0], "GET", f"/_tasks/{task}")[1]
            return response if response.get("completed") else None

        if error := wait_until(get_completed, 240, f"completion of {path}").get("error"):
            raise RuntimeError(f"{path}: {error}")


class Network:
    """Restarts the nodes of cluster behind TCP proxies on PROXY_HOST, so that each directed link
    can be blocked.
    """

    PROXY_HOST = "127.0.0.2"
    OPEN, BUFFERING, RESETTING = range(3)

    def __init__(self, cluster):
        self.node_count = len(cluster.nodes)
        self.link_states = multiprocessing.RawArray("b", self.node_count**2)
        self.triggered_link_states = multiprocessing.RawArray("b", self.node_count**2)
        self.trigger_pattern_hex = multiprocessing.Array("c", 256)
        for index, node in enumerate(cluster.nodes):
            cluster.kill(node)
            command = node["command"]
            port = int(command[command.index("--transport-port") + 1])
            proxy = multiprocessing.get_context("fork").Process(
                target=self.run_proxy, args=(index, port), daemon=True
            )
            proxy.start()
            cluster.proxies.append(proxy)
            seeds_index = command.index("--seeds") + 1
            command[seeds_index] = command[seeds_index].replace("127.0.0.1", self.PROXY_HOST)
            command += ["--publish-host", self.PROXY_HOST]
        for node in cluster.nodes:
            cluster.restart(node)
        cluster.wait_for_green()

    def run_proxy(self, target, port):
        listener = socket.create_server((self.PROXY_HOST, port))
        while True:
            threading.Thread(
                target=self.serve_connection, args=(listener.accept()[0], target, port), daemon=True
            ).start()

    def serve_connection(self, inbound, target, port):
        with (
            inbound,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", port)) as outbound,
        ):
            # The first frame has the length-prefixed names of the cluster, the sender and the
            # target.
            if hello := re.search(
                rb"cedarline.n(\d+).n\d", inbound.recv(256, socket.MSG_PEEK), re.DOTALL
            ):
                sender = int(hello[1])
                responses = threading.Thread(
                    target=self.forward_bytes, args=(outbound, inbound, target, sender), daemon=True
                )
                responses.start()
                self.forward_bytes(inbound, outbound, sender, target)
                responses.join()

    def forward_bytes(self, source, destination, sender, receiver):
        link_index = sender * self.node_count + receiver
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                if self.triggered_link_states[link_index] != self.OPEN:
                    self.apply_trigger(data)
                while self.link_states[link_index] == self.BUFFERING:
                    time.sleep(0.005)
                if not data or self.link_states[link_index] == self.RESETTING:
                    break
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def apply_trigger(self, data):
        with self.trigger_pattern_hex.get_lock():
            if (
                not self.has_triggered()
                and bytes.fromhex(self.trigger_pattern_hex.value.decode()) in data
            ):
                self.link_states[:] = list(map(max, self.link_states, self.triggered_link_states))
                self.trigger_pattern_hex.value = b""

    def has_triggered(self):
        return not self.trigger_pattern_hex.value

    def set_link(self, sender, receiver, state):
        self.link_states[sender * self.node_count + receiver] = state

    def set_links(self, node_pairs, state, trigger_pattern=None):
        """Sets both directions of node_pairs to state: now, or just before one of them forwards
        trigger_pattern.
        """
        states = self.triggered_link_states if trigger_pattern else self.link_states
        for first, second in node_pairs:
            states[first * self.node_count + second] = states[second * self.node_count + first] = (
                state
            )
        if trigger_pattern:
            self.trigger_pattern_hex.value = trigger_pattern.hex().encode()

    def isolate_nodes(self, indices, state):
        self.set_links(
            itertools.product(indices, set(range(self.node_count)) - set(indices)), state
        )

    def open_links(self):
        self.trigger_pattern_hex.value = b""
        self.link_states[:] = self.triggered_link_states[:] = [self.OPEN] * len(self.link_states)


def is_running(node):
    try:
        return Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def wait_for_task(url, task, timeout_seconds=120):
    def get_completed():
        response = send_request(url, "GET", f"/_tasks/{task}")[1]
        return response if response.get("completed") else None

    return wait_until(get_completed, timeout_seconds, f"completion of task {task}")


def find_metadata_leader_index(cluster):
    rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
    name = next(row["name"] for row in rows if row["cluster_manager"] == "*")
    return [node["name"] for node in cluster.nodes].index(name)


def start_single_node():
    return Cluster(1, memory="1500mb", cores=2)


def read_metric(url, prefix):
    """Returns the sum of the samples whose line starts with prefix."""
    with contextlib.closing(create_connection(url)) as connection:
        connection.timeout = 30
        connection.request("GET", "/_metrics", headers=create_default_headers(url))
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"GET /_metrics: {response.status}")
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))
