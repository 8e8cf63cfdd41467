"""W21, W22: `_delete_by_query` with `match_phrase_prefix` deletes documents that did not match.

The query expands to the first 50 terms. The task runs it again for each page, so further terms
move into the expansion once its own deletions have removed the first ones. No other request runs.
OpenSearch 3.5 deletes exactly the initial matches.
--control names the same 50 terms in a `terms` query.
"""

from by_query_support import create_index, describe_counts, list_matching_ids
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
DOCUMENT_COUNT = 30_000
DOCUMENTS_PER_TERM = 300


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"properties": {"title": {"type": "text"}}})
        sources_by_id = {
            f"L{number:05}": {"title": f"model a{number // DOCUMENTS_PER_TERM:03}"}
            for number in range(DOCUMENT_COUNT)
        }
        index_documents(url, "listings", sources_by_id)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        query = (
            {"terms": {"title": [f"a{number:03}" for number in range(50)]}}
            if CONTROL
            else {"match_phrase_prefix": {"title": "model a"}}
        )
        matching_ids = list_matching_ids(url, "listings", query)
        status, response = send_request(
            url,
            "POST",
            "/listings/_delete_by_query?requests_per_second=1000",
            {"query": query},
            timeout=100,
        )
        deleted_ids = {event["id"] for event in read_events(url, "audit")}
        if deleted_ids == matching_ids or (status == 400 and not deleted_ids and not CONTROL):
            return None
        return (
            f"the query matched {len(matching_ids)} of {DOCUMENT_COUNT} documents, but the task "
            f"deleted {len(deleted_ids - matching_ids)} others and omitted "
            f"{len(matching_ids - deleted_ids)}; status {status}, {describe_counts(response)}"
        )


run_reproduction(main)
