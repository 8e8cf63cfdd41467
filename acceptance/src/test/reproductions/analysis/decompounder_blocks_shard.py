"""One document of 9 KB under reverse path_hierarchy and dictionary_decompounder stalls its shard
(B1, S2, L6).

One client writes the document. Other clients write small documents to the same shard, and search
it. With --control, the text has the same length but no delimiter.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from leads_support import try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

OBSERVATION_SECONDS = 60
TEXT_LENGTH = int(os.environ.get("TEXT_LENGTH", 9000))
ANALYSIS = {
    "tokenizer": {"suffixes": {"type": "path_hierarchy", "reverse": True}},
    "filter": {
        "compounds": {
            "type": "dictionary_decompounder",
            "word_list": ["book", "shelf", "arm", "chair"],
        },
        "short": {"type": "truncate", "length": 30},
    },
    "analyzer": {
        "category": {"tokenizer": "suffixes", "filter": ["lowercase", "compounds", "short"]}
    },
}


def main():
    with Cluster(3, memory="3gb", cores=6) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 1, "analysis": ANALYSIS},
                "mappings": {
                    "properties": {
                        "category": {"type": "text", "analyzer": "category"},
                        "price": {"type": "long"},
                    }
                },
            },
        )
        cluster.wait_for_green()
        send_checked(
            url, "PUT", "/listings/_doc/first?refresh=true", {"category": "home/bookshelf"}
        )
        start_seconds = time.monotonic()

        def record_failures(method, path, body):
            failures = []
            while (elapsed_seconds := time.monotonic() - start_seconds) < OBSERVATION_SECONDS:
                status = try_request(url, method, path, body)[0]
                if status not in (200, 201):
                    failures.append(
                        (round(elapsed_seconds), round(time.monotonic() - start_seconds), status)
                    )
                time.sleep(0.3)
            return failures

        with ThreadPoolExecutor() as threads:
            probes = {
                "other writes": threads.submit(
                    record_failures, "PUT", "/listings/_doc/other?timeout=5s", {"price": 1}
                ),
                "searches": threads.submit(
                    record_failures, "POST", "/listings/_search", {"size": 0}
                ),
            }
            text = "a" * TEXT_LENGTH if CONTROL else "a/" * (TEXT_LENGTH // 2)
            status = try_request(
                url, "PUT", "/listings/_doc/long?timeout=50s", {"category": text}, timeout=60
            )[0]
            print(f"the long document gets {status} after {time.monotonic() - start_seconds:.1f} s")
            return (
                "; ".join(
                    f"{len(failures)} {name} fail from {failures[0][0]} s to {failures[-1][1]} s "
                    f"with {set(each[2] for each in failures)}"
                    for name, probe in probes.items()
                    if (failures := probe.result())
                )
                or None
            )


run_reproduction(main)
