"""Requests keep every search thread after their timeout and after their clients have left (L5, L1,
S13).

The node has two search threads, and gets two requests per case. Arguments that do not start with
"--" select cases by name. OBSERVATION_SECONDS (default 20) is the wait for a successful search. The
control sends a small form of each request.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request, restart_all_nodes, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 20))
SEARCH_PATH = "/listings/_search?timeout=1s&request_cache=false"


def scale_count(count):
    return 2 if CONTROL else count


CASES = {
    "analyze_keyword_repeat": (
        "/_analyze",
        {"text": "a", "filter": ["keyword_repeat"] * scale_count(60) + ["unique"]},
    ),
    "source_patterns": (
        SEARCH_PATH,
        {"size": 5000, "_source": ["*a" * 500 + str(index) for index in range(scale_count(1000))]},
    ),
    "highlight_phrases": (
        SEARCH_PATH,
        {
            "size": 5000,
            "highlight": {
                "fields": {"title": {}},
                "highlight_query": {
                    "bool": {
                        "should": [
                            {
                                "match_phrase": {
                                    "title": {"query": "the a oak a the a oak", "slop": 50 + index}
                                }
                            }
                            for index in range(scale_count(1000))
                        ]
                    }
                },
            },
        },
    ),
    "sloppy_phrase_with_synonyms": (
        SEARCH_PATH,
        {
            "query": {
                "match_phrase": {
                    "description": {
                        "query": "nightstand " * scale_count(11) + "a " * scale_count(32_000),
                        "slop": 1,
                    }
                }
            }
        },
    ),
}


def main():
    selected_names = [name for name in sys.argv[1:] if not name.startswith("--")] or CASES
    failures = []
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "analysis": {
                        "filter": {
                            "furniture": {
                                "type": "synonym_graph",
                                "synonyms": ["sofa, couch", "bedside table, nightstand"],
                            }
                        },
                        "analyzer": {
                            "search": {
                                "tokenizer": "standard",
                                "filter": ["lowercase", "furniture"],
                            }
                        },
                    }
                },
                "mappings": {
                    "properties": {
                        "title": {"type": "text"},
                        "description": {
                            "type": "text",
                            "analyzer": "standard",
                            "search_analyzer": "search",
                        },
                    }
                },
            },
        )
        generator = random.Random(1)
        send_checked(
            url,
            "POST",
            "/listings/_bulk?refresh=true&timeout=60s",
            encode_bulk(
                (
                    index,
                    {
                        "title": " ".join(generator.choices(["a", "the", "oak", "lamp"], k=30)),
                        "description": "bedside table",
                        **{f"attribute{number}": number for number in range(20)},
                    },
                )
                for index in range(5000)
            ),
        )

        def is_searchable():
            return (
                try_request(url, "GET", "/listings/_search?size=1&timeout=2s&request_cache=false")[
                    0
                ]
                == 200
            )

        for name in selected_names:
            for _ in range(3):
                send_checked(
                    url,
                    "POST",
                    "/listings/_search?request_cache=false",
                    {"size": 5000, "_source": False},
                )
            with ThreadPoolExecutor(2) as pool:
                for _ in range(2):
                    pool.submit(
                        log_request,
                        url,
                        "POST",
                        *CASES[name],
                        timeout=4,
                        length=120,
                        label=f"{name}: ",
                    )
            start_time = time.monotonic()
            try:
                wait_until(is_searchable, OBSERVATION_SECONDS, "successful search")
                print(f"{name}: a search succeeded after {time.monotonic() - start_time:.0f} s")
            except TimeoutError:
                status, _ = log_request(
                    url, "GET", "/listings/_search?size=1&timeout=2s", label=f"{name}: "
                )
                failures.append(f"{name} (status {status})")
                restart_all_nodes(cluster)
                wait_until(is_searchable, 60, "search after the restart")
    return (
        f"no search succeeded for {OBSERVATION_SECONDS} s after the clients left: {failures}"
        if failures
        else None
    )


run_reproduction(main)
