"""One unreadable sector in the leader's document store fails gets with 500, and a write stops the
node (R2, R5).

Reads of 512 bytes of one table file on the shard's leader fail with EIO, as on a disk with a bad
sector. The other two replicas are intact. A compaction of that file or an election hides the
defect, so there are up to three attempts. With --control, the same bytes are overwritten instead,
which the node detects and repairs. Needs a C compiler (CC, default cc).
"""

import errno
import time
from pathlib import Path

from core_support import FaultInjector, generate_text, get_health, load_documents, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked, wait_until

DOCUMENT_COUNT = 2000
SECTOR_OFFSET = 1 << 20
SECTOR_BYTES = 512


def run_attempt(cluster, injectors):
    send_checked(cluster.urls[0], "PUT", "/listings", {"mappings": {"dynamic": False}})
    cluster.wait_for_green()
    ids = [f"L{number}" for number in range(DOCUMENT_COUNT)]
    load_documents(
        cluster.urls[0], "listings", [(each, {"text": generate_text(1000)}) for each in ids]
    )

    def find_table():
        node = cluster.find_leader()
        tables = Path(node["data_directory"]).glob("stores/*/*.sst")
        return next(((node, path) for path in tables if path.stat().st_size > 2e6), None)

    leader, table = wait_until(find_table, 150, "flush of the leader's store")
    time.sleep(2)
    url = next(node["url"] for node in cluster.nodes if node is not leader)
    if CONTROL:
        with open(table, "r+b") as table_file:
            table_file.seek(SECTOR_OFFSET)
            table_file.write(bytes(SECTOR_BYTES))
    else:
        injectors[leader["name"]].set_rule(
            FaultInjector.READ,
            FaultInjector.FAIL,
            table,
            errno.EIO,
            offsets=(SECTOR_OFFSET, SECTOR_OFFSET + SECTOR_BYTES),
        )

    def is_readable(candidates):
        status, response = try_request(
            url, "POST", "/listings/_mget?_source=false", {"ids": candidates}
        )
        return status == 200 and all(document.get("found") for document in response["docs"])

    if is_readable(ids):
        return None
    while len(ids) > 1:
        middle = len(ids) // 2
        ids = ids[middle:] if is_readable(ids[:middle]) else ids[:middle]
    document_path = f"/listings/_doc/{ids[0]}"
    time.sleep(5)  # Ample time to stop the replica and elect another leader.
    get_statuses = [try_request(each, "GET", document_path)[0] for each in cluster.urls]
    health = get_health(url)
    write_status = try_request(url, "PUT", document_path, {"text": "edited"})[0]
    time.sleep(3)
    if get_statuses == [200] * 3 and is_running(leader):
        return None
    return (
        "5 s after the first failed read, gets of a saved document have the statuses "
        f"{get_statuses} on the three nodes, "
        f"with health {health}; a write to it had status {write_status}, and the leader's process "
        f"{'runs' if is_running(leader) else 'has exited'}"
    )


def main():
    with Cluster(3, memory="3gb") as cluster:
        injectors = {node["name"]: FaultInjector(cluster, node) for node in cluster.nodes}
        cluster.wait_for_green()
        for _ in range(1 if CONTROL else 3):
            if violation := run_attempt(cluster, injectors):
                return violation
            cluster.wait_for_green()
            send_checked(cluster.urls[0], "DELETE", "/listings")
            time.sleep(3)
        return None


run_reproduction(main)
