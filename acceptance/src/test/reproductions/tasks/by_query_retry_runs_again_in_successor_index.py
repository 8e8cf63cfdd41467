"""W16, W23, B2: the retry of a `_delete_by_query` with a UUIDv7 key runs again, and deletes later
documents, if its name now means an index with a longer key retention.

The first index has a retention of 20 s, and the second the default. The seller lists 5 new
documents, and 205 other tasks run. A keyed write of the same age is retried beside the task.
  Case "recreated": the index is deleted and created again.
  Case "alias": the request names an alias, which moves to the second index.
--control gives the first index the default retention too.
"""

import time

from by_query_support import count_documents, create_index, run_other_tasks
from history_support import create_uuid7, get_error_type
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

QUERY = {"query": {"term": {"seller": 42}}}
FIRST_SETTINGS = {} if CONTROL else {"idempotency.retention": "20s"}


def send_requests(url, name, keys):
    task_headers, write_headers = ({"Idempotency-Key": key} for key in keys)
    write = send_request(url, "PUT", f"/{name}/_doc/old", {"seller": 42}, write_headers)
    return write, send_request(url, "POST", f"/{name}/_delete_by_query", QUERY, task_headers)


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "recreated", settings=FIRST_SETTINGS)
        create_index(url, "first", settings=FIRST_SETTINGS)
        create_index(url, "second")
        first, second = ({"index": index, "alias": "alias"} for index in ("first", "second"))
        send_checked(url, "POST", "/_aliases", {"actions": [{"add": first}]})
        keys_by_name = {name: (create_uuid7(), create_uuid7()) for name in ("recreated", "alias")}
        for name, keys in keys_by_name.items():
            _, task = send_requests(url, name, keys)
            if task[0] != 200 or task[1]["deleted"] != 1:
                raise RuntimeError(f"the first _delete_by_query gave {task}")
        send_checked(url, "DELETE", "/recreated")
        create_index(url, "recreated")
        send_checked(url, "POST", "/_aliases", {"actions": [{"remove": first}, {"add": second}]})
        for name in keys_by_name:
            index_documents(url, name, {f"new-{number}": {"seller": 42} for number in range(5)})
        time.sleep(35)
        run_other_tasks(url)
        violations = []
        for name, keys in keys_by_name.items():
            write, task = send_requests(url, name, keys)
            if (remaining_count := count_documents(url, name)) < 5:
                violations.append(
                    f"{name}: the retry got {task[0]}, and left {remaining_count} of 5 later "
                    f"listings; the retried write got {write[0]} {get_error_type(write[1])}"
                )
        return "; ".join(violations) or None


run_reproduction(main)
