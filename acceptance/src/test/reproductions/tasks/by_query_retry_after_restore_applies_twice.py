"""W21, W23: after a restore, a repeated by-query request changes only the restored indices that
have replaced one of the first task's.

A keyed _update_by_query increments a counter through an alias. The documents are copied to a
second index, and the alias moves there. Both indices are backed up, and restored into a new
cluster, as in the runbook. The repeated request runs on the second index, which the first task
never covered, and does not look its key up in the alias's former write index. Each counter is
incremented a second time, with a second event. A keyed _update through the same alias is
answered from the former index.

A refusal of the repetition passes. --control repeats the request in the source cluster.
"""

from collections import Counter

from by_query_support import read_documents
from history_support import create_uuid7
from operations_support import Deployment, call_api, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
INCREMENT = {"script": "ctx._source.likes += 1"}
VIEW = {"script": "ctx._source.views += 1"}
SETTINGS = {"number_of_replicas": 0}
SWITCH = [
    {"remove": {"index": "listings-1", "alias": "listings"}},
    {"add": {"index": "listings-2", "alias": "listings"}},
]


def main():
    with Deployment() as deployment:
        source_node = deployment.form_cluster(1)[0]
        url = source_node.url
        call_checked(url, "PUT", "/listings-1", {"settings": SETTINGS, "aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-2", {"settings": SETTINGS})
        write_documents(url, "listings", [(f"L{n}", {"likes": 0, "views": 0}) for n in range(30)])
        task_key, update_key = ({"Idempotency-Key": create_uuid7()} for _ in range(2))
        call_checked(url, "POST", "/listings/_update/L0", VIEW, update_key)
        call_checked(url, "POST", "/listings/_update_by_query", INCREMENT, task_key)
        write_documents(url, "listings-2", read_documents(url, "listings-1").items())
        call_checked(url, "POST", "/_aliases", {"actions": SWITCH})
        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        if not CONTROL:
            source_node.stop()
            url = deployment.form_cluster(1, first_slot=5, directory_prefix="new-")[0].url
            run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        update = call_checked(url, "POST", "/listings/_update/L0", VIEW, update_key)
        status = call_api(url, "POST", "/listings/_update_by_query", INCREMENT, task_key)[0]
        documents = read_documents(url, "listings")
        events = call_checked(url, "POST", "/_feed/audit/_read", {"wait": "1s"})["events"]
    likes = Counter(source["likes"] for source in documents.values())
    print(f"the retried _update names {update['_index']}; views is {documents['L0']['views']}")
    print(f"the repeated task got {status}; likes: {dict(likes)}; new events: {len(events)}")
    if likes != {1: 30} or events:
        return f"the increment was applied again: likes is {dict(likes)}, with {len(events)} events"
    return None


run_reproduction(main)
