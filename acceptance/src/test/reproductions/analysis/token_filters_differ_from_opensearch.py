"""core-42 (S4): four token filters make searches match other documents than in OpenSearch 3.5.

OPENSEARCH_URL names an OpenSearch, against which the expected counts are checked instead.
--control uses a nearby definition of each filter.
"""

import contextlib
import os

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction

# Filter, filter of the control, text, query type, query text, and the number of hits for both.
CASES = {
    "unique": ({"type": "unique"}, "lowercase", "oak oak table", "match_phrase", "oak table", 1),
    "edge_ngram": ("edge_ngram", {"type": "edge_ngram", "max_gram": 1}, "oak", "term", "oa", 0),
    "stop": ({"type": "stop", "ignore_case": True}, "stop", "IT desk", "match", "IT", 1),
    "dictionary_decompounder": (
        {"type": "dictionary_decompounder", "word_list": ["Tisch"]},
        {"type": "dictionary_decompounder", "word_list": ["stuhl"]},
        "esstisch",
        "term",
        "tisch",
        0,
    ),
}


def main():
    failures, peer_url = [], os.environ.get("OPENSEARCH_URL")
    with contextlib.nullcontext() if peer_url else Cluster(1, memory="1gb", cores=2) as cluster:
        url = peer_url or cluster.urls[0]
        for name, (tested, control, text, query_type, query_text, expected_count) in CASES.items():
            token_filter = control if CONTROL else tested
            is_named = isinstance(token_filter, str)
            analyzer = {"tokenizer": "standard", "filter": [token_filter if is_named else "tested"]}
            analysis = {
                "analyzer": {"default": analyzer},
                "filter": {} if is_named else {"tested": token_filter},
            }
            create_index(url, name, {"title": {"type": "text"}}, {"analysis": analysis})
            index_documents(url, name, {1: {"title": text}})
            response = run_search(url, name, {"query": {query_type: {"title": query_text}}})
            if (hit_count := response["hits"]["total"]["value"]) != expected_count:
                failures.append(f"{name}: {hit_count} hits instead of {expected_count}")
    return join_failures(failures)


run_reproduction(main)
