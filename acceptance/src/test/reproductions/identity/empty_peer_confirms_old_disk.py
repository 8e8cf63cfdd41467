"""identity-6 (R3, B1): the answer of an empty node confirms an old sole voter.

A snapshot of n0 dates from a cluster of two running nodes. The cluster then grows to four nodes and
three voters per group, and n1 is drained. After a full stop, n0 starts on the snapshot and n1 on an
empty disk, before n2 and n3, which hold a majority of every group.
--control leaves n1 stopped.
"""

import shutil
import time

from operations_support import (
    Deployment,
    Server,
    call_api,
    call_checked,
    get_health,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction, wait_until


def write_document(node: Server, document_id: str) -> bool:
    path = f"/listings/_doc/{document_id}?timeout=2s"
    return call_api(node.url, "PUT", path, {"price": 1})[0] < 300


def get_document_status(node: Server, document_id: str) -> int:
    return call_api(node.url, "GET", f"/listings/_doc/{document_id}")[0]


def main() -> str | None:
    with Deployment() as deployment:
        first, second = deployment.form_cluster(2)
        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        call_checked(first.url, "PUT", "/listings", {"settings": settings})
        call_checked(first.url, "PUT", "/listings/_doc/early", {"price": 1})
        wait_for_green([first, second])
        first.kill()
        snapshot = deployment.directory / "snapshot"
        shutil.copytree(first.data_directory, snapshot)
        first.start().wait_for_port()
        added = [deployment.add_node(f"n{slot}", slot, first.seeds).start() for slot in (2, 3)]
        wait_for_green([first, second, *added])
        call_checked(first.url, "POST", "/_nodes/n1/_drain")
        call_checked(first.url, "PUT", "/listings/_settings", {"number_of_replicas": 2})
        wait_until(
            lambda: call_checked(first.url, "GET", "/_nodes/n1/_drain")["completed"], 90, "drain"
        )
        wait_for_green([first, second, *added])
        for number in range(8):
            call_checked(first.url, "PUT", f"/listings/_doc/L{number}", {"price": 1})

        for node in deployment.servers:
            node.kill()
        shutil.rmtree(first.data_directory)
        snapshot.rename(first.data_directory)
        shutil.rmtree(second.data_directory)
        if not CONTROL:
            second.start()
        first.start().wait_for_port()
        time.sleep(12)
        print("has log/rolled-back:", (first.data_directory / "log/rolled-back").exists())
        saved_ids = [f"M{number}" for number in range(6) if write_document(first, f"M{number}")]
        print("acknowledged by the old disk:", saved_ids)

        for node in added:
            node.start()
        for node in added:
            node.wait_for_port()
        wait_until(lambda: get_document_status(added[0], "L0") == 200, 40, "shard leader")
        time.sleep(8)
        for node in deployment.servers:
            health = get_health(node) if node.is_running() else {}
            print(node.name, node.process.poll(), health.get("status"), health.get("problems"))
        lost_ids = [each for each in saved_ids if get_document_status(added[0], each) == 404]
        return f"the acknowledged writes {lost_ids} get 404 from n2" if lost_ids else None


run_reproduction(main)
