"""R9, B1: two running nodes with one name and copies of one disk are both admitted, and
acknowledged writes are lost.

n2 is moved: it is stopped, its data directory is copied, and the copy starts at another address.
The service on the old machine then starts again. Both vote as the same replica. n1 is down for some
writes, and n0 fails as n1 returns. The control does not start the old n2 again.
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

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

NEW_SLOT = 7


def main():
    with Deployment() as deployment:
        first, second, old_third = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        call_checked(first.url, "PUT", "/_feed/audit", {"index": "listings"})
        wait_for_green([first, second, old_third])
        old_third.stop()
        new_third = deployment.add_node("n2", NEW_SLOT, {"n0": 0, "n1": 1, "n2": NEW_SLOT}, "moved")
        shutil.copytree(old_third.data_directory, new_third.data_directory)
        new_third.start().wait_for_port()
        wait_for_green([first, second, new_third])

        def get_registered_slot():
            nodes = call_checked(first.url, "GET", "/_nodes")["nodes"].values()
            return next(
                (
                    int(node["http"]["publish_address"].split(":")[1]) - BASE_PORT
                    for node in nodes
                    if node["name"] == "n2"
                ),
                None,
            )

        registered_slots = set()
        if not CONTROL:
            old_third.start()
        for _ in range(200):
            registered_slots.add(get_registered_slot())
            time.sleep(0.1)
        print(f"port offsets that the cluster registered for n2: {registered_slots}")

        second.kill()
        saved_ids, consecutive_count, deadline = [], 0, time.monotonic() + 40
        while consecutive_count < 10 and time.monotonic() < deadline:
            document_id = f"L{time.monotonic_ns()}"
            is_saved = (
                call_api(
                    first.url, "PUT", f"/listings/_doc/{document_id}?timeout=1s", {"price": 1}
                )[0]
                == 201
            )
            saved_ids += [document_id] * is_saved
            consecutive_count = (
                consecutive_count + 1 if is_saved and get_registered_slot() == NEW_SLOT else 0
            )
        first.kill()
        second.start().wait_for_port()
        status = call_api(second.url, "PUT", "/listings/_doc/later?timeout=20s", {"price": 2})[0]
        print(f"status of a write without n0: {status}")
        if status != 201:
            first.start().wait_for_port()
            # n1 has only the old address of n2, so it cannot reach a leader at the new one.
            new_third.kill()
        wait_until(
            lambda: call_api(second.url, "GET", "/listings/_doc/initial")[0] == 200,
            60,
            "shard leader",
        )

        def count_missing():
            documents = call_checked(second.url, "POST", "/listings/_mget", {"ids": saved_ids})[
                "docs"
            ]
            event_ids = {event["id"] for event in read_feed(second.url, "audit")[0]}
            return sum(not document["found"] for document in documents), len(
                set(saved_ids) - event_ids
            )

        missing_count, missing_event_count = count_missing()
        if missing_count and not first.is_running():
            first.start()
            time.sleep(25)
            print(
                f"after the return of n0: {count_missing()} documents and events are missing; "
                "health is "
                f"{get_health(second)['status']}; exit codes of n0 and the moved n2: "
                f"{[node.process.poll() for node in (first, new_third)]}"
            )
        if missing_count or missing_event_count or 2 in registered_slots:
            return (
                f"n2 was registered at the port offsets {registered_slots}; of {len(saved_ids)} "
                "acknowledged writes, "
                f"{missing_count} are missing from the index and {missing_event_count} from the "
                "feed"
            )


run_reproduction(main)
