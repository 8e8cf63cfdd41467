"""B1, docs/recovery.md: a volume snapshot is restored together with a reboot. Both peers have seen
the node start since that snapshot. If the node starts twice before it reaches them, they do not
detect it, and its sole voters answer without acknowledged writes.

--control starts the node once.
"""

import os
import shutil

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    copy_volume_file,
    get_health,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction, wait_until

WRITE_COUNT = 30


def main():
    with Deployment() as deployment:
        *peers, node = nodes = deployment.form_cluster(3)
        url, settings = peers[0].url, {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/listings/_doc/initial", {"price": 0})
        wait_for_green(nodes)
        node.stop()
        snapshot = deployment.directory / "snapshot"
        shutil.copytree(node.data_directory, snapshot, copy_function=copy_volume_file)
        node.start()
        wait_for_green(nodes)
        paths = [f"/listings/_doc/L{number}" for number in range(WRITE_COUNT)]
        for path in paths:
            call_checked(url, "PUT", path, {"price": 1})
        for each in nodes:
            each.kill()
        shutil.rmtree(node.data_directory)
        snapshot.rename(node.data_directory)
        node.runtime_directory = os.path.join(deployment.runtime_directory, "after-reboot")
        node.start().wait_for_port()
        if (node.data_directory / "log" / "copied").exists():
            raise RuntimeError("the node takes the snapshot for a copy")
        if not CONTROL:
            node.stop()
            node.start().wait_for_port()
        for peer in peers:
            peer.start()
        rollback_record = node.data_directory / "log" / "rolled-back"
        wait_until(
            lambda: rollback_record.exists() or get_health(peers[0]).get("status") == "green",
            60,
            "green health, or log/rolled-back",
        )
        if rollback_record.exists():
            print("the node has created log/rolled-back")
            return None
        statuses = [call_api(url, "GET", f"{path}?timeout=1s")[0] for path in paths]
        if 404 in statuses:
            return (
                f"{statuses.count(404)} of {WRITE_COUNT} acknowledged writes get 404, "
                "and health is green"
            )
    return None


run_reproduction(main)
