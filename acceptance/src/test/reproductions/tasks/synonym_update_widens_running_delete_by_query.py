"""W21, W22: a synonym update makes a running `_delete_by_query` delete documents that did not
match.

The task deletes the 300 listings that match "sofa". After `PUT _settings` adds "sofa, couch", it
also deletes the couches. A refused update, or a task that ends with a failure, is accepted.
--control adds a rule about other words.
"""

from by_query_support import create_index, describe_counts, finish_throttled_task, list_matching_ids
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
ANALYSIS = {
    "filter": {"furniture": {"type": "synonym_graph", "synonyms": ["bedside table, nightstand"]}},
    "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "furniture"]}},
}
TITLE_MAPPING = {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
QUERY = {"match": {"title": "sofa"}}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(
            url, "listings", {"properties": {"title": TITLE_MAPPING}}, {"analysis": ANALYSIS}
        )
        index_documents(
            url,
            "listings",
            {
                f"L{number:04}": {"title": "couch" if number % 10 else "sofa"}
                for number in range(3000)
            },
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        matching_ids = list_matching_ids(url, "listings", QUERY)
        parameters = "wait_for_completion=false&scroll_size=100&requests_per_second=1"
        task = send_checked(
            url, "POST", f"/listings/_delete_by_query?{parameters}", {"query": QUERY}
        )["task"]
        rule = "lamp, light" if CONTROL else "sofa, couch"
        status, update_response = send_request(
            url, "PUT", "/listings/_settings", {"analysis.filter.furniture.synonyms": [rule]}
        )
        if status not in (200, 409):
            raise RuntimeError(f"PUT _settings: {status} {update_response}")
        response = finish_throttled_task(url, task)
        deleted_ids = {event["id"] for event in read_events(url, "audit")}
        if deleted_ids == matching_ids or (response["failures"] and deleted_ids < matching_ids):
            return None
        return (
            f"the query matched {len(matching_ids)} documents at the request, but the task deleted "
            f"{len(deleted_ids - matching_ids)} others; {describe_counts(response)}"
        )


run_reproduction(main)
