"""search-23: fuzzy and phrase-prefix queries apply max_expansions to each node, not to each shard.

No shard has over 50 matching terms, so OpenSearch finds every document. The one node has 120.
--control sets max_expansions to 1,000.
"""

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True
DOCUMENT_COUNT = 120
DEFAULT_MAX_EXPANSIONS = 50


def main() -> str | None:
    options = {"max_expansions": 1000} if CONTROL else {}
    queries = [
        {"match_phrase_prefix": {"title": {"query": "phone smg9", **options}}},
        {"fuzzy": {"title": {"value": "smg9000", "fuzziness": 2, **options}}},
    ]
    # Each of these differs from smg9000 in at most the last two characters.
    models = [f"smg90{first}{second}" for first in "0123456789ab" for second in "0123456789"]
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"title": {"type": "text"}}, {"number_of_shards": 8})
        index_documents(url, "listings", {model: {"title": f"phone {model}"} for model in models})
        shards = send_checked(url, "GET", "/_cat/shards/listings?format=json")
        if max(int(shard["docs"] or 0) for shard in shards) > DEFAULT_MAX_EXPANSIONS:
            raise RuntimeError(f"a shard has over {DEFAULT_MAX_EXPANSIONS} terms: {shards}")
        failures = []
        for query in queries:
            hit_count = run_search(url, "listings", {"query": query})["hits"]["total"]["value"]
            if hit_count != DOCUMENT_COUNT:
                failures.append(
                    f"{next(iter(query))} finds {hit_count} of {DOCUMENT_COUNT} documents"
                )
        return join_failures(failures)


run_reproduction(main)
