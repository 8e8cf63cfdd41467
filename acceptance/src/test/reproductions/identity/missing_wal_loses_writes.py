"""R6, S1: a single node starts without `log/wal`, and its acknowledged writes stay lost after the
file is put back.

The control puts the file back before any start.
"""

import contextlib

from operations_support import Deployment, call_api, call_checked, get_health, write_documents

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        saved_ids = [f"L{number}" for number in range(50)]
        write_documents(
            node.url, "listings", [(document_id, {"price": 1}) for document_id in saved_ids]
        )
        node.stop()
        wal_path = node.data_directory / "log" / "wal"
        moved_path = wal_path.rename(deployment.directory / "wal")
        if not CONTROL:
            with contextlib.suppress(RuntimeError):  # A refused start is correct.
                node.start().wait_for_port()
            node.stop()
        moved_path.replace(wal_path)
        node.start().wait_for_port()
        wait_until(
            lambda: call_api(node.url, "GET", "/listings/_doc/L0")[0] < 500, 30, "answer to a get"
        )
        documents = call_checked(node.url, "POST", "/listings/_mget", {"ids": saved_ids})["docs"]
        if missing_count := sum(not document["found"] for document in documents):
            return (
                f"{missing_count} of {len(saved_ids)} acknowledged writes are missing; health is "
                f"{get_health(node)['status']}"
            )


run_reproduction(main)
