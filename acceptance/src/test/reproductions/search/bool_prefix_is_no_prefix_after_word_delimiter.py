"""S4: match_bool_prefix does not match the last word as a prefix if word_delimiter_graph splits it
and also keeps it whole, so a search for a partial model number finds nothing.

Each expected value is that of OpenSearch 3.5. --control omits preserve_original.
"""

from search_support import create_index, index_documents, join_failures, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
ANALYSIS = {
    "filter": {"parts": {"type": "word_delimiter_graph", "preserve_original": not CONTROL}},
    "analyzer": {"models": {"tokenizer": "whitespace", "filter": ["parts", "lowercase"]}},
}
DOCUMENTS = {
    "phone": {"title": "Apple iPhone13 mini"},
    "headphones": {"title": "Sony WH-1000XM4"},
    "shirt": {"title": "red t-shirt"},
}
EXPECTED_IDS = {"iPhone1": ["phone"], "sony WH-100": ["headphones"], "red t-sh": ["shirt"]}


def check_searches(url: str) -> str | None:
    properties = {"title": {"type": "text", "analyzer": "models"}}
    create_index(url, "listings", properties, {"analysis": ANALYSIS})
    index_documents(url, "listings", DOCUMENTS)
    failures = []
    for text, expected_ids in EXPECTED_IDS.items():
        query = {"match_bool_prefix": {"title": {"query": text, "operator": "and"}}}
        ids = list_ids(run_search(url, "listings", {"query": query}))
        if ids != expected_ids:
            failures.append(f"[{text}] finds {ids}, expected {expected_ids}")
    return join_failures(failures)


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
