"""limits-23 (S4): 200 KB of words under the keyword tokenizer and word_delimiter_graph get 400,
although their analysis is fast.

--control writes 100 KB. --previous runs the previous release.
"""

import os
import sys

from limits_support import log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
ANALYZER = {"tokenizer": "keyword", "filter": ["word_delimiter_graph", "lowercase"]}


def main() -> str | None:
    with Cluster(1, memory="1gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        settings = {"analysis": {"analyzer": {"default": ANALYZER}}}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        source = {"description": "oak table " * (10_000 if CONTROL else 20_000) + "lamp"}
        status, response = log_request(url, "PUT", "/listings/_doc/1?refresh=true", source)
        if status != 201:
            return f"the write got {status}: {response['error']['reason']}"
        query = {"query": {"match": {"description": "lamp"}}}
        if send_checked(url, "POST", "/listings/_count", query)["count"] != 1:
            return "the last word is not searchable"


run_reproduction(main)
