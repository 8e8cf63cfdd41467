"""Cluster control and HTTP helpers that the history scripts share.

FAKETIME_LIBRARY is the path of libfaketime.so.1. Only clock offsets need it.
"""

import hashlib
import json
import os
import shutil
import subprocess
import time
import uuid
from pathlib import Path

from cluster import NETWORK_ERRORS, Cluster, send_checked, send_request, wait_until

NOT_SENT, NO_RESPONSE = -1, -2
ALL_ORIGINS = ["client", "repair", "reshard", "rollover", "expiry"]


def try_request(url, method, path, body=None, headers=None, timeout=15):
    """Returns (status, body). status is NOT_SENT for a refused connection and NO_RESPONSE for other
    network errors.
    """
    try:
        return send_request(url, method, path, body, headers, timeout)
    except ConnectionRefusedError:
        return NOT_SENT, {}
    except NETWORK_ERRORS:
        return NO_RESPONSE, {}


def encode_ndjson(lines):
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def get_error_type(response):
    error = (response or {}).get("error")
    return error.get("type") if isinstance(error, dict) else None


def read_feed(url, consumer, cursor=None, timeout_seconds=60):
    """Returns (events, cursor) up to the first page with caught_up."""
    events, deadline = [], time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        page = send_checked(
            url, "POST", f"/_feed/{consumer}/_read", {"cursor": cursor} if cursor else {}
        )
        events += page["events"]
        cursor = page["cursor"]
        if page["caught_up"]:
            return events, cursor
    raise TimeoutError(f"consumer {consumer} is not caught_up within {timeout_seconds} s")


class FaultCluster(Cluster):
    """Adds disk, restart-marker and wall-clock faults."""

    def __init__(self, node_count, uses_faketime=False, **options):
        options.setdefault("memory", f"{node_count}gb")
        options.setdefault("cores", 2 * node_count)
        super().__init__(node_count, **options)
        self.uses_faketime = uses_faketime
        self.nodes = []

    def __exit__(self, *arguments):
        super().__exit__(*arguments)
        for node in self.nodes:
            self.delete_marker(node)

    def restart(self, member):
        environment = dict(os.environ)
        if self.uses_faketime and "name" in member:
            if not self.get_clock_file(member).exists():
                self.set_clock_offset(member, 0)
            environment.update(
                LD_PRELOAD=os.environ["FAKETIME_LIBRARY"],
                FAKETIME_TIMESTAMP_FILE=str(self.get_clock_file(member)),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
                FAKETIME_DISABLE_SHM="1",
            )
        with open(member["log_file"], "ab") as log:
            member["process"] = subprocess.Popen(
                member["command"], stdout=log, stderr=log, env=environment
            )
        self.restarted.append(member["process"])
        member["pid"] = member["process"].pid

    def kill(self, member):
        if process := member.get("process"):
            process.kill()
            process.wait()
        else:
            super().kill(member)

    def send_signal(self, member, signal_number):
        if process := member.get("process"):
            process.send_signal(signal_number)
        else:
            os.kill(member["pid"], signal_number)

    def get_clock_file(self, node):
        return self.directory / f"{node['name']}.clock"

    def set_clock_offset(self, node, seconds):
        temporary = self.directory / f"{node['name']}.clock.tmp"
        temporary.write_text(f"{seconds:+d}\n")
        temporary.replace(self.get_clock_file(node))

    def delete_marker(self, node):
        """Deletes the restart marker of node, as a reboot does."""
        name = uuid.UUID(bytes=hashlib.md5(node["data_directory"].encode()).digest(), version=3)
        Path(f"/dev/shm/cedarline-{os.getuid()}/{name}.marker").unlink(missing_ok=True)

    def wipe_disk(self, node):
        shutil.rmtree(node["data_directory"])

    def save_disk(self, node):
        """Copies the data directory of the stopped node, and returns the path of the copy."""
        copy = self.directory / f"{node['name']}.saved"
        shutil.rmtree(copy, ignore_errors=True)
        subprocess.run(
            ["cp", "-a", "--sparse=always", node["data_directory"], str(copy)], check=True
        )
        return copy

    def restore_disk(self, node, copy):
        self.wipe_disk(node)
        copy.rename(node["data_directory"])

    def is_green(self):
        return all(
            try_request(url, "GET", "/_cluster/health", timeout=6)[1].get("status") == "green"
            for url in self.urls
        )

    def find_shard_leader(self, index, url=None):
        def find_leader():
            status, rows = try_request(url or self.urls[0], "GET", "/_cat/shards?format=json")
            names = (
                [row["node"] for row in rows if row["index"] == index and row["prirep"] == "p"]
                if status == 200
                else []
            )
            return next((node for node in self.nodes if node["name"] in names[:1]), None)

        return wait_until(find_leader, 60, f"leader of {index}")


def is_ambiguous(response: tuple[int, dict]) -> bool:
    """Returns whether a write was refused because a former index got its key under another name."""
    status, body = response
    return status == 422 and body["error"]["type"] == "idempotency_key_ambiguous_exception"


def create_uuid7(epoch_seconds=None):
    epoch_millis = int((time.time() if epoch_seconds is None else epoch_seconds) * 1000)
    return str(
        uuid.UUID(
            int=epoch_millis << 80 | 0x7 << 76 | 0x2 << 62 | int.from_bytes(os.urandom(7), "big")
        )
    )


def start_with_faketime(cluster: FaultCluster):
    """Restarts every node of cluster with libfaketime preloaded, at offset 0."""
    for node in cluster.nodes:
        cluster.kill(node)
    for node in cluster.nodes:
        cluster.restart(node)
    cluster.wait_for_green()


def list_expiry_delays(url):
    problems = try_request(url, "GET", "/_cluster/health")[1].get("problems", [])
    return [problem.split(",")[0] for problem in problems if "delays expiry" in problem]


def get_epoch_millis():
    return time.time_ns() // 1_000_000
