"""W21, W22: after a rollover, a running `_delete_by_query` deletes other documents than its
matches.

Two tasks run. One deletes the 300 listings without `seller`, and the rollover removes that field
from the mappings: it then deletes the listings that have a seller too. The other deletes the 300
listings of the brand "Acme Co", and the rollover makes `brand` a text field: it then omits the
remaining matches, and reports no failure. A refused rollover, or a task that ends with a failure,
is accepted. --control rolls over with a change of another field.
"""

import contextlib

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

RUNS_IN_CI = True
MAPPINGS = {
    "dynamic": False,
    "properties": {name: {"type": "keyword"} for name in ("seller", "brand", "city")},
}
CASES = {
    "removed-field": ({"bool": {"must_not": {"exists": {"field": "seller"}}}}, {"seller": None}),
    "changed-type": ({"term": {"brand": "Acme Co"}}, {"brand": {"type": "text"}}),
}


def check_case(url, index, query, field_changes):
    create_index(url, index, MAPPINGS)
    index_documents(
        url,
        index,
        {
            f"L{number:04}": {"seller": "s1", "brand": "Other"}
            if number % 10
            else {"brand": "Acme Co"}
            for number in range(3000)
        },
    )
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
    matching_ids = list_matching_ids(url, index, query)
    parameters = "wait_for_completion=false&scroll_size=100&requests_per_second=1"
    task = send_checked(url, "POST", f"/{index}/_delete_by_query?{parameters}", {"query": query})[
        "task"
    ]
    properties = {"city": {"type": "text"}} if CONTROL else field_changes
    status, rollover = send_request(
        url, "POST", f"/{index}/_rollover", {"mappings": {"properties": properties}}
    )
    if status == 200:
        # A rollover may wait for the by-query task.
        with contextlib.suppress(TimeoutError):
            wait_for_task(url, rollover["task"], 30)
    elif status != 409:
        raise RuntimeError(f"POST _rollover: {status} {rollover}")
    response = finish_throttled_task(url, task)
    deleted_ids = {event["id"] for event in read_events(url, index)}
    if deleted_ids == matching_ids or (response["failures"] and deleted_ids < matching_ids):
        return None
    return (
        f"{index}: of {len(matching_ids)} matches, the task omitted "
        f"{len(matching_ids - deleted_ids)}, and it deleted {len(deleted_ids - matching_ids)} "
        f"other documents; {describe_counts(response)}"
    )


def main() -> str | None:
    with start_single_node() as cluster:
        violations = [check_case(cluster.urls[0], index, *case) for index, case in CASES.items()]
        return "; ".join(filter(None, violations)) or None


run_reproduction(main)
