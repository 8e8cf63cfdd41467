"""W22: a task that is finished after a restore hides the conflicts of edits that the backup holds.

While a keyed `_update_by_query` with `conflicts=abort` runs, 20 of its 100 matches are edited so
that they no longer match. A backup follows. The source ends with a 409 and 20 conflicts. The task
in the restored index ends with a 200 and none, although it has updated 80 of 100. --control edits
no match.
"""

from by_query_support import create_index, describe_counts, finish_throttled_task
from operations_support import call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node


def lower_prices(url, parameters=""):
    body = {"query": {"term": {"seller": 42}}, "script": "ctx._source.price -= 5"}
    path = f"/listings/_update_by_query?{parameters}"
    return call_api(url, "POST", path, body, {"Idempotency-Key": "sale"})


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        documents = {f"L{n:02}": {"seller": 42, "price": 100} for n in range(100)}
        index_documents(url, "listings", documents)
        throttle = "wait_for_completion=false&scroll_size=10&requests_per_second=0.01"
        task = lower_prices(url, throttle)[1]["task"]
        for number in range(100 if CONTROL else 80, 100):
            path = f"/listings/_update/L{number}?refresh=true"
            call_checked(url, "POST", path, {"doc": {"seller": 7}})
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", url)
        expected_counts = describe_counts(finish_throttled_task(url, task))
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", url)
        status, response = lower_prices(url)
        if describe_counts(response) == expected_counts:
            return None
        return f"it got {status} {describe_counts(response)}, expected {expected_counts}"


run_reproduction(main)
