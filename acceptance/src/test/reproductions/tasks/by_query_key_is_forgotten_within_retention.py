"""W23, B2: a keyed by-query task is forgotten within the retention, and its retry runs again.

A keyed `_delete_by_query` removes seller 42's listing. The seller lists 5 new ones, and 205 other
tasks run. The request is then retried with its UUIDv7 key, beside the retry of a keyed write.
  Case "raised": the retention is raised from 20 s to 7 d directly after the task.
  Case "clock": the retention is the default. The sole node's clock is two days ahead during the
  other tasks, and is corrected before the retry.
--control has a retention of 7 d from the start, and no clock step.
"""

import time

from by_query_support import count_documents, run_other_tasks
from history_support import FaultCluster, create_uuid7, start_with_faketime
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request

QUERY = {"query": {"term": {"seller": 42}}}


def check_case(cluster, index):
    url, node = cluster.urls[0], cluster.nodes[0]
    settings = {"number_of_replicas": 0}
    if index == "raised":
        settings["index.idempotency.retention"] = "7d" if CONTROL else "20s"
    send_checked(url, "PUT", f"/{index}", {"settings": settings})
    task_key, write_key = ({"Idempotency-Key": create_uuid7()} for _ in range(2))
    first_write = send_request(url, "PUT", f"/{index}/_doc/old", {"seller": 42}, write_key)
    first_task = send_request(url, "POST", f"/{index}/_delete_by_query", QUERY, task_key)
    if first_task[0] != 200 or first_task[1]["deleted"] != 1:
        raise RuntimeError(f"the first _delete_by_query gave {first_task}")
    if index == "raised":
        send_checked(url, "PUT", f"/{index}/_settings", {"index.idempotency.retention": "7d"})
    index_documents(url, index, {f"new-{number}": {"seller": 42} for number in range(5)})
    if index == "raised":
        time.sleep(21)
    elif not CONTROL:
        cluster.set_clock_offset(node, 2 * 86_400)
        time.sleep(3)
    run_other_tasks(url)
    cluster.set_clock_offset(node, 0)
    time.sleep(3)
    second_write = send_request(url, "PUT", f"/{index}/_doc/old", {"seller": 42}, write_key)
    status, response = send_request(url, "POST", f"/{index}/_delete_by_query", QUERY, task_key)
    if (remaining_count := count_documents(url, index)) == 5:
        return None
    return (
        f"{index}: the retry got {status} with deleted={response.get('deleted')}, and left "
        f"{remaining_count} of 5 later listings; the retried write got its first response: "
        f"{first_write == second_write}"
    )


def main() -> str | None:
    with FaultCluster(1, uses_faketime=True) as cluster:
        start_with_faketime(cluster)
        violations = [check_case(cluster, index) for index in ("raised", "clock")]
        return "; ".join(filter(None, violations)) or None


run_reproduction(main)
