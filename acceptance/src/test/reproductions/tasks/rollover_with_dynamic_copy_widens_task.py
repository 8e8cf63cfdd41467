"""W21, W22: a rollover makes a running `_delete_by_query` delete documents that did not match.

A dynamic template copies every new string to the catch-all field `all_text`. The rollover sets
`dynamic: true` on the object `attributes`, whose values were not indexed. A refused rollover is
accepted. --control sends a rollover without a change.
"""

from by_query_support import create_index, describe_counts, finish_throttled_task, list_matching_ids
from writes_support import index_documents, read_events

from cluster import (
    CONTROL,
    run_reproduction,
    send_checked,
    send_request,
    start_single_node,
    wait_for_task,
)

TEMPLATE = {"match_mapping_type": "string", "mapping": {"type": "text", "copy_to": "all_text"}}
MAPPINGS = {
    "dynamic_templates": [{"strings": TEMPLATE}],
    "properties": {
        "all_text": {"type": "text"},
        "attributes": {"dynamic": False, "properties": {}},
    },
}
QUERY = {"match": {"all_text": "sofa"}}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", MAPPINGS)
        cushion = {"title": "cushion", "attributes": {"fits": "sofa"}}
        sources = {f"L{n:04}": cushion if n % 10 else {"title": "sofa"} for n in range(3000)}
        index_documents(url, "listings", sources)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        matching_ids = list_matching_ids(url, "listings", QUERY)
        parameters = "wait_for_completion=false&scroll_size=100&requests_per_second=1"
        path = f"/listings/_delete_by_query?{parameters}"
        task = send_checked(url, "POST", path, {"query": QUERY})["task"]
        change = {} if CONTROL else {"mappings": {"properties": {"attributes": {"dynamic": True}}}}
        status, rollover = send_request(url, "POST", "/listings/_rollover", change)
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
