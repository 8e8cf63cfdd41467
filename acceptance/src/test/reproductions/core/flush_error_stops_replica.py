"""limits-13 (R15): one failed write of a table file stops a replica until its node restarts.

--control injects no error. Needs a C compiler (CC, default cc).
"""

import errno
import time

from core_support import FaultInjector, generate_text, send_bulk, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

OBSERVATION_SECONDS = 45


def main():
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url, injector = cluster.urls[0], FaultInjector(cluster, cluster.nodes[0])
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        if not CONTROL:
            injector.set_rule(FaultInjector.WRITE, FaultInjector.FAIL, ".sst", errno.EIO, count=1)
        for number in range(60):
            batch = [(f"L{number}-{item}", {"text": generate_text(10_000)}) for item in range(200)]
            send_bulk(url, "listings", batch)
            if injector.get_hit_count():
                break
        if not CONTROL and not injector.get_hit_count():
            raise RuntimeError("no table file was written")
        time.sleep(1)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            if (status := try_request(url, "PUT", "/listings/_doc/later?timeout=2s", {})[0]) in (
                200,
                201,
            ):
                return None
            time.sleep(0.5)
        return f"{OBSERVATION_SECONDS} s after one failed write, a write has status {status}"


run_reproduction(main)
