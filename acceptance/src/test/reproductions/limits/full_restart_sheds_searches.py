"""J33 (L1): after a full restart, cold nodes refuse searches at half of their warm saturation rate.

--control omits the restart. The result depends on the machine's other load.
"""

import time

from paced_load_support import Load, start_loaded_cluster

from cluster import CONTROL, run_reproduction, send_request, wait_until

MAX_SHED_SHARE = 0.05


def measure_shed_share(load: Load) -> float:
    load.samples = []
    time.sleep(30)
    statuses = [str(status) for kind, status, _ in load.samples if kind == "search"]
    return sum(status.startswith("429") for status in statuses) / len(statuses)


def main() -> str | None:
    with start_loaded_cluster() as (cluster, load):
        if (warm_share := measure_shed_share(load)) > MAX_SHED_SHARE / 2:
            raise RuntimeError(f"{warm_share:.0%} of the searches get 429 before the restart")
        if not CONTROL:
            for node in cluster.nodes:
                cluster.kill(node)
            for node in cluster.nodes:
                cluster.restart(node)
            wait_until(
                lambda: all(send_request(url, "GET", "/") for url in cluster.urls),
                180,
                "open ports",
            )
        if (share := measure_shed_share(load)) > MAX_SHED_SHARE:
            return f"{share:.0%} of the searches get 429 after the restart, {warm_share:.0%} before"
        return None


run_reproduction(main)
