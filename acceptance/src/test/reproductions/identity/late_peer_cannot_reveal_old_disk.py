"""core-100 (B1, R17): a volume snapshot is restored with a reboot. Only n4 has seen the node start
since that snapshot, and it returns after the metadata leader has confirmed the node's sole voters.
They answer without acknowledged writes.

--control starts n4 before the metadata voters.
"""

import os
import shutil
import time

from operations_support import Deployment, call_api, call_checked, copy_volume_file, wait_for_green
from placement_support import list_replicas

from cluster import CONTROL, run_reproduction, wait_until

WRITE_COUNT = 40


def main():
    with Deployment() as deployment:
        *voters, node, informed_peer = nodes = deployment.form_cluster(5)
        url, settings = voters[0].url, {"number_of_shards": 5, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        wait_for_green(nodes)
        if all(row["node"] != node.name for row in list_replicas(url, "listings")):
            raise RuntimeError(f"{node.name} holds no shard")
        for each in (*voters, node):
            each.kill()
        snapshot = deployment.directory / "snapshot"
        shutil.copytree(node.data_directory, snapshot, copy_function=copy_volume_file)
        node.start().wait_for_port()
        time.sleep(5)
        paths = [f"/listings/_doc/L{number}" for number in range(WRITE_COUNT)]
        saved_paths = [
            path
            for path in paths
            if call_api(informed_peer.url, "PUT", f"{path}?timeout=300ms", {})[0] == 201
        ]
        node.kill()
        informed_peer.kill()
        shutil.rmtree(node.data_directory)
        snapshot.rename(node.data_directory)
        node.runtime_directory = os.path.join(deployment.runtime_directory, "after-reboot")
        node.start().wait_for_port()
        if CONTROL:
            informed_peer.start().wait_for_port()
        for voter in voters:
            voter.start()
        rollback_record = node.data_directory / "log" / "rolled-back"
        wait_until(
            lambda: (
                rollback_record.exists()
                or any(
                    call_api(url, "GET", f"{path}?timeout=300ms")[0] == 404 for path in saved_paths
                )
            ),
            90,
            "a 404, or log/rolled-back",
        )
        if rollback_record.exists():
            return None
        if not CONTROL:
            informed_peer.start()
        wait_for_green(nodes)
        statuses = [call_api(url, "GET", path)[0] for path in saved_paths]
        return f"{statuses.count(404)} of {len(saved_paths)} acknowledged writes get 404"


run_reproduction(main)
