"""reports-3 (W22): a by-query task takes a document that is edited from external version 0 to 1
for a new one. It leaves that match unchanged, and reports neither a conflict nor a failure.

--control edits from external version 1 to 2.
"""

from search_support import create_index

from cluster import CONTROL, run_reproduction, send_checked, start_single_node, wait_for_task

RUNS_IN_CI = True
LISTING_COUNT = 6


def main() -> str | None:
    with start_single_node() as cluster:
        url, first_version = cluster.urls[0], 1 if CONTROL else 0

        def write_listing(number: int, version: int) -> None:
            path = f"/listings/_doc/L{number}?version={version}&version_type=external&refresh=true"
            send_checked(url, "PUT", path, {"seller_id": 42, "price": 100 + version})

        create_index(url, "listings", {"seller_id": {"type": "long"}})
        for number in range(LISTING_COUNT):
            write_listing(number, first_version)
        task = send_checked(
            url,
            "POST",
            "/listings/_update_by_query"
            "?wait_for_completion=false&scroll_size=1&requests_per_second=0.01",
            {"query": {"term": {"seller_id": 42}}, "doc": {"hidden": True}},
        )["task"]
        write_listing(LISTING_COUNT - 1, first_version + 1)
        send_checked(url, "POST", f"/_update_by_query/{task}/_rethrottle?requests_per_second=-1")
        response = wait_for_task(url, task)["response"]
        source = send_checked(url, "GET", f"/listings/_source/L{LISTING_COUNT - 1}")
        assert "hidden" not in source, "the task has overwritten the edit"
        if response["version_conflicts"] != 1:
            keys = ("total", "updated", "version_conflicts", "failures")
            counts = {key: response[key] for key in keys}
            return f"an edited match is not hidden, but the task reports {counts}"
        return None


run_reproduction(main)
