"""Small, unlisted differences from OpenSearch 3.5 in which documents or fields a search returns
(S4).

Each expected value is that of OpenSearch 3.5. --control sends a nearby request without the trigger.
"""

from search_support import create_index, index_documents, join_failures, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

PROPERTIES = {
    "title": {"type": "text"},
    "status": {"type": "keyword"},
    "featured": {"type": "boolean"},
    "price": {"type": "scaled_float", "scaling_factor": 100},
    "offers": {
        "type": "nested",
        "include_in_parent": True,
        "properties": {"color": {"type": "keyword"}},
    },
}
DOCUMENTS = {
    "a": {
        "title": "oak table",
        "status": "active",
        "featured": False,
        "price": 19.994,
        "offers": [{"color": "red"}],
    },
    "b": {"title": "red lamp", "status": "sold", "featured": True, "price": 5},
    "c": {"title": "leather sofa", "status": "active", "featured": False, "price": 300},
}
SOLD = {"term": {"status": "sold"}}
# The name, the query, the control's query, and the expected ids of both.
CASES = [
    (
        "must_not with an empty should and minimum_should_match",
        {"bool": {"should": [], "minimum_should_match": 1, "must_not": [SOLD]}},
        {"bool": {"should": [], "must_not": [SOLD]}},
        ["a", "c"],
    ),
    (
        "empty multi_match over a boolean field",
        {"multi_match": {"query": ""}},
        {"multi_match": {"query": "", "fields": ["title", "status"]}},
        [],
    ),
    (
        "scaled_float bound with more digits than the factor",
        {"range": {"price": {"gte": 19.994}}},
        {"range": {"price": {"gte": 19.99}}},
        ["a", "c"],
    ),
    (
        "negated simple_query_string on an unmapped field",
        {"simple_query_string": {"query": "-broken", "fields": ["notes"]}},
        {"simple_query_string": {"query": "-broken", "fields": ["title"]}},
        ["a", "b", "c"],
    ),
]


def check_searches(url):
    create_index(url, "listings", PROPERTIES)
    index_documents(url, "listings", DOCUMENTS)
    failures = []
    for name, query, control_query, expected_ids in CASES:
        ids = sorted(
            list_ids(run_search(url, "listings", {"query": control_query if CONTROL else query}))
        )
        if ids != expected_ids:
            failures.append(f"{name}: {ids}, expected {expected_ids}")
    key = "fields" if CONTROL else "docvalue_fields"
    hit = run_search(url, "listings", {"query": {"ids": {"values": ["a"]}}, key: ["offers.color"]})[
        "hits"
    ]["hits"][0]
    if hit.get("fields") != {"offers.color": ["red"]}:
        failures.append(
            f"{key} of a field with include_in_parent: {hit.get('fields')}, expected ['red']"
        )
    return join_failures(failures)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
