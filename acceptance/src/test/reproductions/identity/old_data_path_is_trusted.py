"""R3, B1, B2: a node that returns to its former data path is not suspect, and acknowledged writes
are lost.

n2's data directory is copied to another path (a larger volume), and n2 runs there. Later n2 starts
with the former `data` setting again. That path's restart marker still matches the old copy. Only
one n2 runs at any time. The control puts the same old copy at the current path, where it is
detected.
"""

import shutil
import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    get_health,
    read_feed,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = first, second, third = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        call_checked(first.url, "PUT", "/_feed/audit", {"index": "listings"})
        wait_for_green(nodes)

        third.stop()
        old_path, new_path = third.data_directory, deployment.directory / "larger-volume"
        shutil.copytree(old_path, new_path)
        third.data_directory = new_path
        third.start()
        wait_for_green(nodes)

        second.kill()
        saved_ids = [f"L{number}" for number in range(20)]
        for document_id in saved_ids:
            call_checked(
                first.url, "PUT", f"/listings/_doc/{document_id}?timeout=30s", {"price": 1}
            )
        first.kill()
        third.kill()
        if CONTROL:
            shutil.rmtree(new_path)
            shutil.copytree(old_path, new_path)
        else:
            third.data_directory = old_path
        for node in (second, third):
            node.start()
        for node in (second, third):
            node.wait_for_port()
        print(
            "status of a write without n0:",
            call_api(second.url, "PUT", "/listings/_doc/later", {"price": 2})[0],
        )

        first.start().wait_for_port()
        time.sleep(20)
        documents = call_checked(second.url, "POST", "/listings/_mget", {"ids": saved_ids})["docs"]
        missing_count = sum(not document["found"] for document in documents)
        missing_event_count = len(
            set(saved_ids) - {event["id"] for event in read_feed(second.url, "audit")[0]}
        )
        if missing_count or missing_event_count:
            return (
                f"of {len(saved_ids)} acknowledged writes, {missing_count} are missing from the "
                "index and "
                f"{missing_event_count} from the feed; health is {get_health(second)['status']}"
            )


run_reproduction(main)
