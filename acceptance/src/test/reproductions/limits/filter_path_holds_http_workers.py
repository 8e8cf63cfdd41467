"""limits-20 (L1, L5): abandoned reads with a long filter_path keep the HTTP workers, so that bulks
get no response.

--control sends two patterns. --previous runs the previous release.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        source = {f"field{number}": number for number in range(50)}
        send_checked(url, "PUT", "/listings/_doc/1", source)
        patterns = ",".join(f"**.x*{number}" for number in range(2 if CONTROL else 1500))
        path = f"/listings/_mget?timeout=1s&filter_path={patterns}"
        with ThreadPoolExecutor(4) as executor:
            for _ in range(4):
                executor.submit(log_request, url, "POST", path, {"ids": ["1"] * 9000}, 3)
        body = encode_bulk((number, source) for number in range(500))
        status = log_request(url, "POST", "/listings/_bulk?timeout=2s", body, 20)[0]
        log_request(url, "PUT", "/listings/_doc/2", source, 3)
        log_request(url, "GET", "/_cluster/health", timeout=3)
        if status != 200:
            return f"20 s after the readers left, a bulk with timeout=2s has status {status}"


run_reproduction(main)
