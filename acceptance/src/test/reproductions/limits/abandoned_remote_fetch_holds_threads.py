"""limits-6 (L5): fetches on another node keep its search threads after their clients have left.

The index has one shard on each node. --control sends two _source patterns instead of 1,000.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

PATTERNS = [f"*{'a.' * 100}{number}x*" for number in range(2 if CONTROL else 1000)]
SEARCH_PATH = "/listings/_search?request_cache=false&timeout="


def main():
    with Cluster(3, memory="3gb", cores=6) as cluster:
        url = cluster.urls[0]
        definition = {
            "settings": {"number_of_shards": 3, "number_of_replicas": 0},
            "mappings": {"properties": {"raw": {"type": "object", "enabled": False}}},
        }
        send_checked(url, "PUT", "/listings", definition)
        source = {"raw": {f"{'a.' * 400}{number}": 1 for number in range(50)}}
        documents = [(number, source) for number in range(120)]
        send_checked(url, "POST", "/listings/_bulk?refresh=true", encode_bulk(documents))
        # A later page is fetched after the queries, in requests of its own.
        body = {"from": 60, "size": 2 if CONTROL else 60, "_source": PATTERNS}
        with ThreadPoolExecutor(4) as pool:
            for _ in range(4):
                pool.submit(log_request, url, "POST", SEARCH_PATH + "5m", body, timeout=3)
        start_time = time.monotonic()
        try:
            wait_until(
                lambda: try_request(url, "POST", SEARCH_PATH + "2s", {"size": 0})[0] == 200,
                15,
                "successful search",
            )
        except TimeoutError:
            return "no search succeeded for 15 s after the clients left"
        print(f"a search succeeded after {time.monotonic() - start_time:.1f} s")
        return None


run_reproduction(main)
