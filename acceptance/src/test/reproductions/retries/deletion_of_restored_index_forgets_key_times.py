"""W16, B2: after a restored index is deleted, the retry of a write from its backup is applied again
if the client's clock was ahead, also by less than a minute.

--control deletes the original index instead.
"""

import time

from history_support import create_uuid7
from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction

OFFSET_SECONDS_BY_INDEX = {"listings": 55, "prices": 300}


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        headers, first_responses, violations = {}, {}, []
        for name, offset_seconds in OFFSET_SECONDS_BY_INDEX.items():
            settings = {"number_of_shards": 1, "number_of_replicas": 0}
            call_checked(node.url, "PUT", f"/{name}", {"settings": settings})
            headers[name] = {"Idempotency-Key": create_uuid7(time.time() + offset_seconds)}
            first_responses[name] = call_checked(
                node.url, "PUT", f"/{name}/_doc/L1", {"price": 1}, headers[name]
            )
        if not CONTROL:
            backup = deployment.directory / "backup"
            run_checked("backup", backup, "--url", node.url)
            node.stop()
            (node,) = deployment.form_cluster(1, 1, "target-")
            run_checked("restore", backup, "--url", node.url)
        for name, offset_seconds in OFFSET_SECONDS_BY_INDEX.items():
            deletion_status = call_api(node.url, "DELETE", f"/{name}")[0]
            status, response = call_api(
                node.url, "PUT", f"/{name}/_doc/L1", {"price": 1}, headers[name]
            )
            summary = f"key {offset_seconds} s ahead: deletion {deletion_status}, retry {status}"
            print(summary)
            if status < 300 and response["_event_id"] != first_responses[name]["_event_id"]:
                violations.append(f"{summary} with another event id")
        return "; ".join(violations) or None


run_reproduction(main)
