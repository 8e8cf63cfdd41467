"""limits-21 (L5, L1): the lookahead of a mapping character filter is outside the analysis budget,
so abandoned _analyze requests keep all search threads.

--control uses a short key. --previous runs the previous release.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings/_doc/1?refresh=true", {"title": "oak"})
        rule = "-" * (2 if CONTROL else 20_000) + "b=>x"
        body = {
            "tokenizer": "standard",
            "char_filter": [{"type": "mapping", "mappings": [rule]}],
            "text": "-" * 900_000,
        }
        with ThreadPoolExecutor(2) as executor:
            for _ in range(2):
                executor.submit(log_request, url, "POST", "/_analyze", body, 2)
        start_time = time.monotonic()
        while time.monotonic() - start_time < 20:
            status, response = log_request(
                url, "GET", "/listings/_search?timeout=2s&request_cache=false"
            )
            if status == 200:
                return None
            time.sleep(4)
        return f"20 s after both clients left, a search gets {status} {response}"


run_reproduction(main)
