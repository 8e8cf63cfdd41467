"""core-12: one failed write in a child's clean-up merge leaves the reshard unfinished.

One write to a Lucene terms file fails with ENOSPC on one node. --control injects no fault.
"""

import errno
import time

from core_support import (
    FaultInjector,
    generate_text,
    get_health,
    load_documents,
    log_progress,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

TASK_TIMEOUT_SECONDS = 90


def main():
    with Cluster(3, memory="3gb") as cluster:
        url = cluster.urls[0]
        injector = FaultInjector(cluster, cluster.nodes[2])
        cluster.wait_for_green()
        send_checked(
            url, "PUT", "/listings", {"mappings": {"properties": {"tags": {"type": "keyword"}}}}
        )
        # Merges of less than 4 MiB stay on the heap, so the index must be larger.
        for first_id in range(0, 12_000, 1000):
            load_documents(
                url,
                "listings",
                [(f"L{first_id + i}", {"tags": generate_text(800)}) for i in range(1000)],
            )
        send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=1")
        cluster.wait_for_green()

        if not CONTROL:
            injector.set_rule(injector.WRITE, injector.FAIL, ".tim", argument=errno.ENOSPC, count=1)
        task = send_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 2})["task"]
        deadline = time.monotonic() + TASK_TIMEOUT_SECONDS
        while (
            not (status := send_checked(url, "GET", f"/_tasks/{task}"))["completed"]
            and time.monotonic() < deadline
        ):
            time.sleep(1)
        log_progress(f"failed writes: {injector.get_hit_count()}, progress: {status['progress']}")
        if not CONTROL and injector.get_hit_count() != 1:
            raise RuntimeError(f"expected 1 failed write, found {injector.get_hit_count()}")
        if status["completed"]:
            return None
        rollover_status = try_request(url, "POST", "/listings/_rollover", {})[0]
        return (
            f"{TASK_TIMEOUT_SECONDS} s after one failed write, the reshard is at "
            f"{status['progress']}; "
            f"health is {get_health(url)}, and _rollover gets {rollover_status}"
        )


if __name__ == "__main__":
    run_reproduction(main)
