"""R3, B1, B2: a node that returns to its former machine votes as current, after a correct
`trust-disk` elsewhere.

n1 is down. n2's current disk is copied to another machine (another runtime directory), where it
gets `trust-disk`, as the runbook says. Later n2 starts on the first machine again, while n0 is
down. Only one n2 runs at any time, and the old disk never gets `trust-disk`. The control stops n1
after the move, so that n1 has seen it.
"""

import os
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


def main(overrides_refusal=False):
    with Deployment() as deployment:
        nodes = first, second, third = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        call_checked(first.url, "PUT", "/_feed/audit", {"index": "listings"})
        wait_for_green(nodes)

        if not CONTROL:
            second.kill()
        third.stop()
        moved = deployment.add_node("n2", third.slot, third.seeds, "moved")
        shutil.copytree(third.data_directory, moved.data_directory)
        moved.runtime_directory = os.path.join(deployment.runtime_directory, "second-machine")
        moved.start()
        moved.wait_for_port()
        if CONTROL:
            wait_for_green([first, second, moved])
            second.kill()
        if overrides_refusal:
            (moved.data_directory / "log" / "copied").unlink(missing_ok=True)
        if call_api(moved.url, "POST", "/_nodes/n2/_trust_disk")[0] == 409:
            status = call_api(first.url, "PUT", "/listings/_doc/L0?timeout=10s", {"price": 1})[0]
            return f"the refused copy acknowledged a write with {status}" if status < 300 else None

        saved_ids = [f"L{number}" for number in range(20)]
        for document_id in saved_ids:
            call_checked(
                first.url, "PUT", f"/listings/_doc/{document_id}?timeout=30s", {"price": 1}
            )
        first.kill()
        moved.kill()
        for node in (second, third):
            node.start()
        try:
            for node in (second, third):
                node.wait_for_port()
        except RuntimeError:
            if "refuses this process" not in third.read_log():
                raise
        status = call_api(second.url, "PUT", "/listings/_doc/later?timeout=10s", {"price": 2})[0]
        print(f"status of a write without n0: {status}; n2 runs: {third.is_running()}")
        if status == 201:
            saved_ids.append("later")
        if not third.is_running():
            third.start()

        first.start().wait_for_port()
        time.sleep(10)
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


if __name__ == "__main__":
    run_reproduction(main)
