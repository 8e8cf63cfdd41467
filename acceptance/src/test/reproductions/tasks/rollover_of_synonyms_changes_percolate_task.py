"""W21, W22: a rollover of search synonyms changes what a running `_delete_by_query` matches.

The index holds saved searches, which are compiled with the search analyzer when they are indexed.
A refused rollover is accepted. --control sends a rollover without a change. --negated removes
the synonym instead of adding it, and deletes the saved searches that do not match a listing.
--search-analyzer changes the field's `search_analyzer` instead of the synonyms.
"""

import sys

from by_query_support import describe_counts, finish_throttled_task, list_matching_ids
from writes_support import index_documents, read_events

from cluster import (
    CONTROL,
    run_reproduction,
    send_checked,
    send_request,
    start_single_node,
    wait_for_task,
)

IS_NEGATED = "--negated" in sys.argv
MAPPINGS = {
    "properties": {
        "query": {"type": "percolator"},
        "title": {"type": "text", "analyzer": "standard", "search_analyzer": "with_synonyms"},
    }
}
PERCOLATE = {"percolate": {"field": "query", "document": {"title": "sofa"}}}
QUERY = {"bool": {"must_not": PERCOLATE}} if IS_NEGATED else PERCOLATE


def create_settings(has_synonym: bool) -> dict:
    filters, analyzers = {}, {}
    for name, has_rule in (("with_synonyms", has_synonym), ("other_synonyms", not IS_NEGATED)):
        rules = ["sofa, couch" if has_rule else "tv, television"]
        filters[name] = {"type": "synonym_graph", "synonyms": rules}
        analyzers[name] = {"tokenizer": "standard", "filter": ["lowercase", name]}
    return {"analysis": {"filter": filters, "analyzer": analyzers}}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        definition = {"settings": create_settings(IS_NEGATED), "mappings": MAPPINGS}
        send_checked(url, "PUT", "/alerts", definition)
        words = ["sofa", "couch", "lamp"]
        sources = {f"A{n:04}": {"query": {"match": {"title": words[n % 3]}}} for n in range(900)}
        index_documents(url, "alerts", sources)
        send_checked(url, "PUT", "/_feed/audit", {"index": "alerts"})
        matching_ids = list_matching_ids(url, "alerts", QUERY)
        parameters = "wait_for_completion=false&scroll_size=50&requests_per_second=1"
        path = f"/alerts/_delete_by_query?{parameters}"
        task = send_checked(url, "POST", path, {"query": QUERY})["task"]
        change = {} if CONTROL else {"settings": create_settings(not IS_NEGATED)}
        if "--search-analyzer" in sys.argv and not CONTROL:
            title = {"type": "text", "analyzer": "standard", "search_analyzer": "other_synonyms"}
            change = {"mappings": {"properties": {"title": title}}}
        status, rollover = send_request(url, "POST", "/alerts/_rollover", change)
        if status not in (200, 409):
            raise RuntimeError(f"POST _rollover: {status} {rollover}")
        if status == 200 and (error := wait_for_task(url, rollover["task"]).get("error")):
            raise RuntimeError(f"the rollover failed: {error}")
        response = finish_throttled_task(url, task)
        deleted_ids = {event["id"] for event in read_events(url, "audit")}
        print(f"rollover: {status}; {describe_counts(response)}")
        if deleted_ids == matching_ids or (response["failures"] and deleted_ids < matching_ids):
            return None
        return (
            f"the query matched {len(matching_ids)} documents at the request, but the task deleted "
            f"{len(deleted_ids - matching_ids)} others and omitted "
            f"{len(matching_ids - deleted_ids)}; {describe_counts(response)}"
        )


run_reproduction(main)
