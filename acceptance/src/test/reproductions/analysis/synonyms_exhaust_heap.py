"""J35: one _analyze request with a long synonym rule exhausts the heap.

--control splits the words into rules of two. --previous runs the previous release.
"""

import os
import sys

from limits_support import try_request

from cluster import CONTROL, Cluster, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main():
    with Cluster(1, memory="1gb", cores=2, executable=EXECUTABLE) as cluster:
        pairs = [f"a{number},b{number}" for number in range(5000)]
        synonyms = {"type": "synonym", "synonyms": pairs if CONTROL else [",".join(pairs)]}
        body = {"text": "oak", "tokenizer": "standard", "filter": [synonyms]}
        status = try_request(cluster.urls[0], "POST", "/_analyze", body)[0]
        health_status = try_request(cluster.urls[0], "GET", "/_cluster/health")[0]
        if (status, health_status) != (200 if CONTROL else 400, 200):
            return f"_analyze has status {status}, and health then {health_status}"


run_reproduction(main)
