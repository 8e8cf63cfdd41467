"""Bulk loads, a small tmpfs per node, and injected disk faults."""

import base64
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from cluster import NETWORK_ERRORS, is_running, send_request, wait_until

MIB = 1 << 20
# A disk with less usable space counts as full, although writes continue on a majority.
MIN_USABLE_MIB = 512
START_SECONDS = time.monotonic()


def try_request(url, method, path, body=None, headers=None, timeout=30):
    """Like send_request, but returns status 0 after a network error."""
    for is_last_attempt in (False, True):
        try:
            return send_request(url, method, path, body, headers, timeout)
        except NETWORK_ERRORS as error:
            if is_last_attempt or not isinstance(error, ConnectionError):
                return 0, {"error": {"reason": repr(error)}}


def log_progress(message):
    print(f"[{time.monotonic() - START_SECONDS:6.1f} s] {message}", flush=True)


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


def send_bulk(url, index, documents):
    """Indexes the (id, source) pairs, and returns the errors of the failed items."""
    lines = [
        json.dumps(line)
        for document_id, source in documents
        for line in ({"index": {"_id": document_id}}, source)
    ]
    status, response = try_request(
        url, "POST", f"/{index}/_bulk", ("\n".join(lines) + "\n").encode(), timeout=90
    )
    if status != 200:
        return [response["error"]]
    return [item["index"]["error"] for item in response["items"] if "error" in item["index"]]


def load_documents(url, index, documents):
    wait_until(lambda: not send_bulk(url, index, documents), 90, "successful bulk")


def get_health(url):
    response = try_request(url, "GET", "/_cluster/health")[1]
    return response.get("status"), response.get("problems")


def disable_log_retention():
    """Makes the leaders of later clusters trim the entries that an absent voter lacks."""
    os.environ["CEDARLINE_NODE_OUTAGE_TIMEOUT"] = "0s"


def wait_for_full_disk_report(url, node):
    problem = f"node [{node['name']}] has a nearly full disk"
    wait_until(lambda: problem in str(get_health(url)[1]), 20, "report of the full disk")


def measure_directory(path):
    """Returns the size of the files under path, in MiB."""
    total_bytes = 0
    for directory, _, names in os.walk(path):
        for name in names:
            try:
                total_bytes += os.stat(os.path.join(directory, name)).st_size
            except FileNotFoundError:
                pass
    return total_bytes // MIB


def stop_node(node):
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(node), 60, "end of the node's process")


def get_usable_mib(node):
    """Returns the metric cedarline_disk_usable_bytes of node, in MiB."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(node["url"] + "/_metrics", timeout=30).read().decode().splitlines()
    return (
        int(
            float(
                next(
                    line for line in lines if line.startswith("cedarline_disk_usable_bytes")
                ).split()[-1]
            )
        )
        // MIB
    )


def enter_mount_namespace():
    """Executes the script again in a private mount namespace, so that its mounts end with it."""
    if not os.environ.get("IN_MOUNT_NAMESPACE"):
        os.environ["IN_MOUNT_NAMESPACE"] = "1"
        os.execvp(
            "unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv]
        )


class SmallDisks:
    """Restarts nodes with each data directory on a tmpfs of its own. Requires
    enter_mount_namespace.
    """

    def __init__(self, cluster, nodes, size_mib):
        self.cluster, self.nodes, self.size_mib = cluster, nodes, size_mib

    def __enter__(self):
        for node in self.nodes:
            self.cluster.kill(node)
            directory = node["data_directory"]
            os.rename(directory, directory + ".original")
            os.mkdir(directory)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={self.size_mib}m", "tmpfs", directory],
                check=True,
            )
            shutil.copytree(directory + ".original", directory, dirs_exist_ok=True)
            shutil.rmtree(directory + ".original")
            self.cluster.restart(node)
        self.cluster.wait_for_green()
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if is_running(node):
                self.cluster.kill(node)
            subprocess.run(["umount", "--lazy", node["data_directory"]], check=True)

    @staticmethod
    def resize_disk(node, size_mib):
        subprocess.run(
            ["mount", "-o", f"remount,size={size_mib}m", node["data_directory"]], check=True
        )

    @staticmethod
    def set_usable_space(node, usable_mib):
        """Resizes the tmpfs of node so that the node reports usable_mib of usable space."""
        time.sleep(1.5)  # The node measures its space once a second.
        size_mib = shutil.disk_usage(node["data_directory"]).total // MIB
        SmallDisks.resize_disk(node, size_mib + usable_mib - get_usable_mib(node))


class FaultInjector:
    """Restarts node with disk_fault_shim.c preloaded. The compiler comes from CC (default cc)."""

    READ, WRITE, SYNC, NAME_CHANGE = 1, 2, 4, 8
    FAIL, BLOCK, KILL, DELAY = 1, 2, 3, 4
    RULE = struct.Struct("8q512s")

    def __init__(self, cluster, node):
        library = cluster.directory / "disk_fault_shim.so"
        if not library.exists():
            source = Path(__file__).with_name("disk_fault_shim.c")
            subprocess.run(
                [
                    os.environ.get("CC", "cc"),
                    "-shared",
                    "-fPIC",
                    "-O1",
                    "-o",
                    library,
                    source,
                    "-ldl",
                ],
                check=True,
            )
        control_path = cluster.directory / f"{node['name']}.fault"
        control_path.write_bytes(bytes(self.RULE.size))
        with open(control_path, "r+b") as control_file:
            self.rule = mmap.mmap(control_file.fileno(), self.RULE.size)
        cluster.kill(node)
        node["command"] = [
            "env",
            f"LD_PRELOAD={library}",
            f"FAULT_CONTROL_FILE={control_path}",
            *node["command"],
        ]
        cluster.restart(node)

    def set_rule(
        self,
        operations,
        action,
        path_substring,
        argument=0,
        skip_count=0,
        count=1 << 60,
        offsets=(0, 1 << 60),
    ):
        self.rule[:] = self.RULE.pack(
            0, action, argument, skip_count, count, *offsets, 0, str(path_substring).encode()
        )
        self.rule[:8] = struct.pack("q", operations)

    def clear_rule(self):
        self.rule[:8] = bytes(8)

    def get_hit_count(self):
        return self.RULE.unpack(self.rule)[7]
