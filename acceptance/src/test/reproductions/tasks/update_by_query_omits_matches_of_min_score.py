"""W22: `_update_by_query` with `min_score` in `function_score` omits matches, and reports success.

The task's own updates raise the document frequency of the term, so later pages score lower and
lack documents that matched at the start. No other request runs. OpenSearch 3.5 updates all matches.
--control omits `min_score`.
"""

from by_query_support import create_index, describe_counts, list_matching_ids
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
DOCUMENT_COUNT = 20_000


def create_title(number):
    return "lamp " + "x " * (number // 2 % 12) if number % 2 else "sofa y y y y y"


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        properties = {"title": {"type": "text"}, "hidden": {"type": "boolean"}}
        create_index(url, "listings", {"properties": properties})
        index_documents(
            url,
            "listings",
            {f"L{number:05}": {"title": create_title(number)} for number in range(DOCUMENT_COUNT)},
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        threshold = {} if CONTROL else {"min_score": 0.3}
        query = {"function_score": {"query": {"match": {"title": "lamp"}}, **threshold}}
        matching_ids = list_matching_ids(url, "listings", query)
        status, response = send_request(
            url,
            "POST",
            "/listings/_update_by_query?requests_per_second=500&scroll_size=500",
            {"query": query, "doc": {"hidden": True}},
            timeout=100,
        )
        updated_ids = {event["id"] for event in read_events(url, "audit")}
        if updated_ids == matching_ids or (status == 400 and not updated_ids and not CONTROL):
            return None
        return (
            f"the query matched {len(matching_ids)} documents, but the task omitted "
            f"{len(matching_ids - updated_ids)} and updated {len(updated_ids - matching_ids)} "
            f"others; status {status}, {describe_counts(response)}"
        )


run_reproduction(main)
