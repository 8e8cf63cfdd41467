"""core-100 (B1, R17, docs/recovery.md#groups-with-one-voter): a volume snapshot is restored
with a reboot. n0 has seen the node start since that snapshot, but n1 was down then. After a full
stop, n1 admits the old disk, and its handshake makes n0 forget the later run. No node compares the
disk, and its sole voters answer without acknowledged writes.

--control starts n0 before n1.
"""

import os
import shutil
import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    copy_volume_file,
    get_health,
    wait_for_green,
)
from placement_support import list_replicas

from cluster import CONTROL, run_reproduction, wait_until

WRITE_COUNT = 30


def main():
    with Deployment() as deployment:
        informed_peer, absent_peer, node = nodes = deployment.form_cluster(3)
        url, settings = informed_peer.url, {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        wait_for_green(nodes)
        if all(row["node"] != node.name for row in list_replicas(url, "listings")):
            raise RuntimeError(f"{node.name} holds no shard")
        absent_peer.stop()
        node.stop()
        snapshot = deployment.directory / "snapshot"
        shutil.copytree(node.data_directory, snapshot, copy_function=copy_volume_file)
        node.start().wait_for_port()
        time.sleep(5)
        paths = [f"/listings/_doc/L{number}" for number in range(WRITE_COUNT)]
        saved_paths = [
            path for path in paths if call_api(url, "PUT", f"{path}?timeout=300ms", {})[0] == 201
        ]
        for each in nodes:
            each.kill()
        shutil.rmtree(node.data_directory)
        snapshot.rename(node.data_directory)
        node.runtime_directory = os.path.join(deployment.runtime_directory, "after-reboot")
        node.start().wait_for_port()
        if (node.data_directory / "log" / "copied").exists():
            raise RuntimeError("the node takes the snapshot for a copy")
        for peer in (informed_peer, absent_peer) if CONTROL else (absent_peer, informed_peer):
            peer.start().wait_for_port()
            time.sleep(3)
        rollback_record = node.data_directory / "log" / "rolled-back"
        wait_until(
            lambda: rollback_record.exists() or get_health(informed_peer).get("status") == "green",
            60,
            "green health, or log/rolled-back",
        )
        if rollback_record.exists():
            print("the node has created log/rolled-back")
            return None
        statuses = [call_api(url, "GET", f"{path}?timeout=1s")[0] for path in saved_paths]
        if 404 in statuses:
            return (
                f"{statuses.count(404)} of {len(saved_paths)} acknowledged writes get 404, "
                "and health is green"
            )
    return None


run_reproduction(main)
