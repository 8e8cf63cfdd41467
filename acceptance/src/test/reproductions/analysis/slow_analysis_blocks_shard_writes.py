"""The analysis of one document below 4 MiB has no time limit, and all other writes of its shard
fail meanwhile (W14, L6, R15).

Arguments that do not start with "--" select cases by name. OBSERVATION_SECONDS (default 30) is the
wait for a successful write after the large document's own timeout. The control sends ordinary words
of the same total length.
"""

import itertools
import os
import sys
import time

from limits_support import log_request, restart_all_nodes, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 30))
# "an" and "c0" have the same hash code, and so have all their concatenations of equal length.
COLLIDING_WORDS = " ".join(
    map("".join, itertools.islice(itertools.product(["an", "c0"], repeat=17), 110_000))
)
CASES = {
    "html_strip": ({"tokenizer": "standard", "char_filter": ["html_strip"]}, "<?" * 2_000_000),
    "classic_tokenizer": ({"tokenizer": "classic"}, "a-" * 2_000_000),
    "unique_filter": (
        {"tokenizer": "standard", "filter": ["lowercase", "unique"]},
        COLLIDING_WORDS,
    ),
}


def main():
    failures = []
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        for name in [name for name in sys.argv[1:] if not name.startswith("--")] or CASES:
            analyzer, text = CASES[name]
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {
                    "settings": {
                        "number_of_replicas": 0,
                        "analysis": {"analyzer": {"default": analyzer}},
                    },
                    "mappings": {"properties": {"description": {"type": "text"}}},
                },
            )
            log_request(
                url,
                "PUT",
                f"/{name}/_doc/large?timeout=5s",
                {"description": "oak table " * 400_000 if CONTROL else text},
                length=80,
            )
            small_write = (url, "PUT", f"/{name}/_doc/small?timeout=2s", {"description": "lamp"})
            start_time = time.monotonic()
            try:
                wait_until(
                    lambda write=small_write: try_request(*write)[0] in (200, 201),
                    OBSERVATION_SECONDS,
                    "successful write",
                )
                print(f"{name}: a write succeeded after {time.monotonic() - start_time:.0f} s")
            except TimeoutError:
                health_status = send_checked(url, "GET", "/_cluster/health")["status"]
                failures.append(
                    f"{name} (status {log_request(*small_write)[0]}, health {health_status})"
                )
                restart_all_nodes(cluster)
                wait_until(
                    lambda write=small_write: try_request(*write)[0] in (200, 201),
                    60,
                    "write after the restart",
                )
    return (
        f"no write to the shard succeeded for {OBSERVATION_SECONDS} s: {failures}"
        if failures
        else None
    )


run_reproduction(main)
