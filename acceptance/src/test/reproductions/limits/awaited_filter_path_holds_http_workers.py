"""limits-20 (L1): while their clients wait, reads with a long filter_path hold the HTTP workers,
and a bulk gets no response.

--control sends two patterns.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

SOURCE = {f"field{number}": number for number in range(50)}
PATTERNS = ",".join(f"**.x*{number}" for number in range(2 if CONTROL else 1500))


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster, ThreadPoolExecutor(4) as executor:
        url, path = cluster.urls[0], f"/listings/_mget?filter_path={PATTERNS}"
        send_checked(url, "PUT", "/listings/_doc/1", SOURCE)
        for _ in range(4):
            executor.submit(log_request, url, "POST", path, {"ids": ["1"] * 9000}, 25)
        time.sleep(3)
        body = encode_bulk((number, SOURCE) for number in range(500))
        if (status := log_request(url, "POST", "/listings/_bulk?timeout=2s", body, 15)[0]) != 200:
            return f"after 15 s, a bulk has status {status}"


run_reproduction(main)
