"""limits-19 (B1, S2): a 240 KB bulk of documents that each fit the analysis budget stalls indexing.

--control writes text of the same length without delimiters. --previous runs the previous release.
"""

import os
import sys
import time

from limits_support import encode_bulk, log_request, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
OBSERVATION_SECONDS = 20
ANALYSIS = {
    "tokenizer": {"suffixes": {"type": "path_hierarchy", "reverse": True}},
    "filter": {
        "compounds": {"type": "dictionary_decompounder", "word_list": ["book", "shelf"]},
        "short": {"type": "truncate", "length": 30},
    },
    "analyzer": {
        "default": {"tokenizer": "suffixes", "filter": ["lowercase", "compounds", "short"]}
    },
}


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        definition = {
            "settings": {"number_of_shards": 1, "number_of_replicas": 0, "analysis": ANALYSIS},
            "mappings": {"properties": {"category": {"type": "text"}}},
        }
        send_checked(url, "PUT", "/listings", definition)
        # Equal sources share one check before the commit, which only shortens this script.
        source = {"category": ("ab" if CONTROL else "a/") * 2000}
        body = encode_bulk((number, source) for number in range(60))
        if log_request(url, "POST", "/listings/_bulk", body)[1]["errors"]:
            return None
        start_time = time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_SECONDS:
            status, response = try_request(url, "GET", "/listings/_count")
            if status == 200 and response["count"] == 60:
                return None
            time.sleep(0.5)
        return f"{OBSERVATION_SECONDS} s after the bulk was saved, a search gets {status}"


run_reproduction(main)
