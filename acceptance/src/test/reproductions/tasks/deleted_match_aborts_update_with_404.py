"""W22: an `_update_by_query` that aborts at a deleted match answers 404 instead of 409.

The task counts the deletion in `version_conflicts`, but lists it as `document_missing_exception`,
whose status becomes that of the response. An edited match gives 409 with
`version_conflict_engine_exception`. `refresh_interval` is 60s, so that the deletion is not yet
searchable when the scan reaches it.
--control edits the document instead of deleting it.
"""

from concurrent.futures import ThreadPoolExecutor

from by_query_support import create_index, describe_counts
from writes_support import index_documents

from cluster import (
    CONTROL,
    run_reproduction,
    send_checked,
    send_request,
    start_single_node,
    wait_until,
)


def main() -> str | None:
    with start_single_node() as cluster, ThreadPoolExecutor(1) as executor:
        url = cluster.urls[0]
        create_index(url, "listings", settings={"refresh_interval": "60s"})
        index_documents(url, "listings", {f"L{number}": {"price": 100} for number in range(10)})
        pending_response = executor.submit(
            send_request,
            url,
            "POST",
            "/listings/_update_by_query?scroll_size=5&requests_per_second=1",
            {"doc": {"price": 90}},
        )
        wait_until(
            lambda: send_checked(url, "GET", "/listings/_source/L0")["price"] == 90,
            30,
            "first batch",
        )
        if CONTROL:
            send_checked(url, "PUT", "/listings/_doc/L9", {"price": 80})
        else:
            send_checked(url, "DELETE", "/listings/_doc/L9")
        status, response = pending_response.result()
        causes = [failure["cause"]["type"] for failure in response["failures"]]
        if (status, causes) in ((409, ["version_conflict_engine_exception"]), (200, [])):
            return None
        return f"the conflict got status {status} and {causes}; {describe_counts(response)}"


run_reproduction(main)
