"""An _mget applies its _source filter on the HTTP I/O thread, so that the node answers nobody, not
even health (L1, L5, L11).

OBSERVATION_SECONDS (default 30) is the wait for a health response. The control uses a short
pattern.
"""

import os
import time

from limits_support import log_request, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 30))


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings/_doc/1", {f"attribute{index}": index for index in range(100)}
        )
        log_request(
            url,
            "POST",
            "/listings/_mget?timeout=1s&_source=" + "*a" * (2 if CONTROL else 7000),
            {"ids": ["1"] * 10_000},
            timeout=5,
            length=80,
        )
        start_time = time.monotonic()
        try:
            wait_until(
                lambda: try_request(url, "GET", "/_cluster/health", timeout=5)[0],
                OBSERVATION_SECONDS,
                "health response",
            )
        except TimeoutError:
            cluster.kill(cluster.nodes[0])
            return (
                f"no health request was answered for {OBSERVATION_SECONDS} s after the client of "
                "one _mget had left"
            )
        print(f"health answered after {time.monotonic() - start_time:.0f} s")
        return None


run_reproduction(main)
