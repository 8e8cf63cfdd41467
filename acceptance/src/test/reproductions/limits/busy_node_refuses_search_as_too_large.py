"""limits-24 (L1): a search of many indices that fits idle nodes gets a 413 beside slow searches.

--control sends no slow searches. --previous runs the previous release.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
DEFINITION = {
    "settings": {"number_of_shards": 2, "number_of_replicas": 0},
    "mappings": {"properties": {"seller": {"type": "keyword"}, "title": {"type": "text"}}},
}
WORDS = "the a oak table with chair".split()
PHRASES = [
    {"match_phrase": {"title": {"query": "the a oak a the a oak", "slop": 50 + number}}}
    for number in range(200)
]


def main() -> str | None:
    with Cluster(2, memory="2gb", cores=4, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        for number in range(60):
            send_checked(url, "PUT", f"/day-{number}", DEFINITION)
        send_checked(url, "PUT", "/listings", DEFINITION)
        body = encode_bulk(
            (number, {"title": " ".join(random.choices(WORDS, k=100))}) for number in range(8000)
        )
        send_checked(url, "POST", "/listings/_bulk?refresh=true", body)
        search = {"query": {"terms": {"seller": [str(number) for number in range(45_000)]}}}

        def search_all_days() -> int | None:
            return log_request(url, "POST", "/day-*/_search?request_cache=false", search)[0]

        idle_statuses = [search_all_days() for _ in range(5)]
        slow_search = {"query": {"bool": {"should": PHRASES}}, "track_total_hits": True}
        with ThreadPoolExecutor(2) as executor:
            for _ in range(0 if CONTROL else 2):
                path = "/listings/_search?request_cache=false&timeout=3s"
                executor.submit(log_request, url, "POST", path, slow_search, length=40)
            time.sleep(0.3)
            status = search_all_days()
        time.sleep(3)
        if status == 413 and search_all_days() == 200:
            return f"the search got {idle_statuses} on idle nodes, 413 on busy ones, and then 200"


run_reproduction(main)
