"""Clusters with per-node options, their replicas, reboots, repeated pauses and delayed links."""

import contextlib
import hashlib
import queue
import signal
import socket
import threading
import time
import uuid
from pathlib import Path

from operations_support import call_api, call_checked

from cluster import BASE_PORT, read_metric, wait_until

PROXY_HOST = "127.0.0.2"


def start_cluster(deployment, options_by_name, shared_options=(), seed_count=3):
    """Forms a cluster whose seeds are the first seed_count nodes, and returns the nodes by name."""
    seeds = {name: slot for slot, name in enumerate(list(options_by_name)[:seed_count])}
    nodes = {
        name: deployment.add_node(name, slot, seeds, options=[*options, *shared_options]).start()
        for slot, (name, options) in enumerate(options_by_name.items())
    }
    deployment.bootstrap_cluster(list(nodes.values()))
    return nodes


def list_replicas(url, index_name):
    """Returns the rows of _cat/shards. prirep is p (leader), r (voter) or s (search replica)."""
    return call_checked(url, "GET", f"/_cat/shards/{index_name}?format=json")


def find_leader_name(url, index_name):
    """Returns the name of the node that leads the only shard of index_name."""

    def find_name():
        status, rows = call_api(url, "GET", "/_cat/shards?format=json")
        leaders = [row for row in rows if status == 200 and row["prirep"] == "p"]
        return next((row["node"] for row in leaders if row["index"] == index_name), None)

    return wait_until(find_name, 60, f"leader of {index_name}")


def list_voter_names(url, index_name, shard=0):
    return sorted(
        row["node"]
        for row in list_replicas(url, index_name)
        if row["prirep"] != "s" and row["node"] and int(row["shard"]) == shard
    )


def find_metadata_leader_name(url):
    def find_name():
        status, rows = call_api(url, "GET", "/_cat/nodes?format=json")
        return status == 200 and next(
            (row["name"] for row in rows if row["cluster_manager"] == "*"), None
        )

    return wait_until(find_name, 60, "metadata leader")


def holds_within(condition, timeout_seconds):
    try:
        wait_until(condition, timeout_seconds, "condition")
    except TimeoutError:
        return False
    return True


@contextlib.contextmanager
def pause_repeatedly(nodes, stopped_seconds, running_seconds):
    """Stops all nodes for stopped_seconds of each period, as a CPU quota does."""
    stopping = threading.Event()

    def send_signals():
        while not stopping.wait(running_seconds):
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            time.sleep(stopped_seconds)
            for node in nodes:
                node.process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def delete_marker(node):
    """Deletes the restart marker of the stopped node, as a reboot does."""
    name = uuid.UUID(bytes=hashlib.md5(str(node.data_directory).encode()).digest(), version=3)
    next(Path(node.runtime_directory).rglob(f"{name}.marker")).unlink()


def start_delay_proxy(slot, delay_seconds):
    """Forwards the transport port of slot from PROXY_HOST, delay_seconds late in each direction."""
    port = BASE_PORT + 50 + slot
    listener = socket.create_server((PROXY_HOST, port))

    def start_thread(function, *arguments):
        threading.Thread(target=function, args=arguments, daemon=True).start()

    def receive_chunks(source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + delay_seconds, data))
        chunks.put(None)

    def send_chunks(destination, chunks):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := chunks.get():
                time.sleep(max(0, chunk[0] - time.monotonic()))
                destination.sendall(chunk[1])
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            inbound = listener.accept()[0]
            try:
                outbound = socket.create_connection(("127.0.0.1", port))
            except OSError:
                inbound.close()
                continue
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                chunks = queue.SimpleQueue()
                start_thread(receive_chunks, source, chunks)
                start_thread(send_chunks, destination, chunks)

    start_thread(accept_connections)


def sum_metric(nodes, metric_name):
    return sum(read_metric(node.url, metric_name) for node in nodes)
