"""limits-25 (B1, S2): one document with 500 KB of comma-separated digits passes the analysis budget
of word_delimiter_graph, and searches get 503 while it is indexed.

--control writes as many bytes of longer numbers. --previous runs the previous release.
"""

import os
import sys
import time

from limits_support import log_request, try_request
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
ANALYZER = {"tokenizer": "keyword", "filter": ["word_delimiter_graph", "lowercase"]}


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        settings = {"number_of_shards": 1, "analysis": {"analyzer": {"default": ANALYZER}}}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        source = {"description": ("1234567890123456789," if CONTROL else "1," * 10) * 25_000}
        log_request(url, "PUT", "/listings/_doc/1?timeout=2m", source, timeout=130, length=80)
        statuses = []
        for _ in range(12):
            statuses.append(try_request(url, "GET", "/listings/_count?timeout=1s")[0])
            time.sleep(1)
        if set(statuses) != {200}:
            return f"after one write, searches got {statuses}"
    return None


run_reproduction(main)
