"""core-281 (H1, L10): an accepted rollover never switches while by-query tasks on other fields
run, because the budget for their pinned definitions refuses the switch. It reports no cause.

--control starts 2 tasks instead of 6. EXECUTABLE selects another release.
OPERATION=reshard shows the same for the last step of a reshard.
"""

import os

from operations_support import Deployment, call_api, call_checked, write_documents
from synonym_support import EXECUTABLE, create_definition

from cluster import CONTROL, run_reproduction, wait_for_task

TASK_COUNT = 2 if CONTROL else 6
THROTTLE = "wait_for_completion=false&scroll_size=1&requests_per_second=0.001"
ROLLOVER = {
    "settings": {"analysis": {"analyzer": {"exact": {"tokenizer": "whitespace"}}}},
    "mappings": {"properties": {"title": {"type": "text", "analyzer": "exact"}}},
}
OPERATION = os.environ.get("OPERATION", "rollover")
BODIES = {"rollover": ROLLOVER, "reshard": {"number_of_shards": 4}}


def start_task(url, seller):
    body = {"query": {"term": {"seller": seller}}, "doc": {"hidden": True}}
    return call_checked(url, "POST", f"/listings/_update_by_query?{THROTTLE}", body)["task"]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        url = node.url
        call_checked(url, "PUT", "/listings", create_definition(40_000, 2))
        documents = ((f"L{number}", {"seller": number % 6}) for number in range(60))
        write_documents(url, "listings", documents)
        tasks = [start_task(url, seller) for seller in range(TASK_COUNT)]
        status, response = call_api(url, "POST", f"/listings/_{OPERATION}", BODIES[OPERATION])
        if status in (400, 409):
            return None
        operation_task = response["task"]
        try:
            wait_for_task(url, operation_task, 45)
            return None
        except TimeoutError:
            progress = call_checked(url, "GET", f"/_tasks/{operation_task}")["progress"]
        health = call_checked(url, "GET", "/_cluster/health")
        print(progress, health["status"], health["problems"])
        print("the log names the budget:", "heap allows" in node.read_log())
        for task in tasks:
            call_checked(url, "POST", f"/_tasks/{task}/_cancel")
        wait_for_task(url, operation_task, 45)
        return f"the {OPERATION} stayed at {progress} for 45 s, until the tasks were cancelled"


run_reproduction(main)
