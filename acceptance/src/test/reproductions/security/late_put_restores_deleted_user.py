"""A PUT /_security/users that got a 504 restores a user after the acknowledged deletion (A5, H12).

The links of one node delay their bytes, as TCP does in a partition. Four credential changes through
that node get a 504. The operator repeats each through another node (200), and later deletes the
user, revokes the role, changes the password and deletes the API key there (200). The links then
recover. With --control, the first requests are left out. Needs Linux: the proxy finds the sender of
a TLS connection in /proc.
"""

import contextlib
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from leads_support import SecureCluster

from cluster import CONTROL, Network, run_reproduction

OLD_PASSWORD, NEW_PASSWORD = "old-test-password", "new-test-password"


class TlsNetwork(Network):
    def __init__(self, cluster):
        self.process_ids = cluster.process_ids
        super().__init__(cluster)

    def find_sender_index(self, source_port):
        rows = [
            line.split()
            for path in Path("/proc/self/net").glob("tcp*")
            for line in path.read_text().splitlines()[1:]
        ]
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{source_port:04X}")}
        for index, process_id in enumerate(self.process_ids):
            for descriptor in Path(f"/proc/{process_id}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) in sockets:
                        return index

    def serve_connection(self, inbound, target, port):
        with (
            inbound,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", port)) as outbound,
        ):
            if (sender := self.find_sender_index(inbound.getpeername()[1])) is not None:
                responses = threading.Thread(
                    target=self.forward_bytes, args=(outbound, inbound, target, sender), daemon=True
                )
                responses.start()
                self.forward_bytes(inbound, outbound, sender, target)
                responses.join()


def main():
    with SecureCluster() as cluster:
        network = TlsNetwork(cluster)
        rows = cluster.send_request(0, "GET", "/_cat/nodes?format=json")[1]
        leader = [node["name"] for node in cluster.nodes].index(
            next(row["name"] for row in rows if row["cluster_manager"] == "*")
        )
        coordinator = (leader + 1) % 3

        def send_change(method, path, body=None):
            status, response = cluster.send_request(leader, method, path, body)
            if status >= 300 or response.get("acknowledged") is False:
                raise RuntimeError(f"{method} {path}: {status} {response}")

        def get_statuses(login, path):
            return [cluster.send_request(index, "GET", path, login=login)[0] for index in range(3)]

        send_change("PUT", "/listings", {"settings": {"number_of_shards": 1}})
        send_change("PUT", "/listings/_doc/L1", {"price": 1500})
        send_change(
            "PUT", "/_security/users/demoted", {"password": OLD_PASSWORD, "roles": ["monitor"]}
        )
        changes = [
            ("/_security/users/deleted", {"password": OLD_PASSWORD, "roles": ["read", "write"]}),
            ("/_security/users/demoted", {"roles": ["admin"]}),
            ("/_security/users/rotated", {"password": OLD_PASSWORD, "roles": ["read"]}),
            ("/_security/api_keys/shop", {"roles": ["read"]}),
        ]
        start_seconds = time.monotonic()
        network.isolate_nodes([coordinator], Network.BUFFERING)
        if not CONTROL:
            with ThreadPoolExecutor(len(changes)) as threads:
                print(
                    "first PUTs:",
                    list(
                        threads.map(
                            lambda change: cluster.send_request(
                                coordinator, "PUT", change[0] + "?timeout=8s", change[1]
                            )[0],
                            changes,
                        )
                    ),
                )
        for path, body in changes:
            send_change("PUT", path, body)
        send_change("DELETE", "/_security/users/deleted")
        send_change("PUT", "/_security/users/demoted", {"roles": ["monitor"]})
        send_change(
            "PUT", "/_security/users/rotated", {"password": NEW_PASSWORD, "roles": ["read"]}
        )
        send_change("DELETE", "/_security/api_keys/shop")
        probes = {
            "the deleted user gets a document": (f"deleted:{OLD_PASSWORD}", "/listings/_doc/L1"),
            "the demoted user lists users as admin": (
                f"demoted:{OLD_PASSWORD}",
                "/_security/users",
            ),
            "the replaced password gets a document": (
                f"rotated:{OLD_PASSWORD}",
                "/listings/_doc/L1",
            ),
        }
        print(
            "before the links recover:",
            [
                cluster.send_request(leader, "GET", path, login=login)[0]
                for login, path in probes.values()
            ],
            cluster.send_request(leader, "GET", "/_cluster/fences")[1],
        )
        network.open_links()
        partition_seconds = time.monotonic() - start_seconds
        time.sleep(8)

        violations = [
            f"{description} (statuses {statuses})"
            for description, probe in probes.items()
            if 200 in (statuses := get_statuses(*probe))
        ]
        if cluster.send_request(leader, "GET", "/_security/api_keys")[1]["api_keys"]:
            violations.append("the deleted API key name is listed again")
        if violations:
            return f"after a partition of {partition_seconds:.0f} s, {'; '.join(violations)}"


run_reproduction(main)
