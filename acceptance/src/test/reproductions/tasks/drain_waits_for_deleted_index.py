"""R13: a drain waits without a reason after the operator has deleted the index that it named.

A node with the only replica of a shard is gone. The drain's status advises deleting the index.
After that, the drain still waits, but has no `problem`. --control also overrides the fence.
"""

import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(4)
        url, path = nodes[0].url, "/_nodes/n3/_drain"
        settings = {"number_of_shards": 4, "number_of_replicas": 0}
        call_checked(url, "PUT", "/scratch", {"settings": settings})
        wait_for_green(nodes)
        nodes[3].kill()
        call_checked(url, "POST", path)
        print(wait_until(lambda: call_checked(url, "GET", path).get("problem"), 30, "problem"))
        print(call_checked(url, "DELETE", "/scratch?timeout=3s"))
        if CONTROL:
            call_checked(url, "DELETE", "/_cluster/fences/scratch?accept_data_loss=true")
        for _ in range(20):
            status = call_checked(url, "GET", path)
            if status["completed"] or status.get("problem"):
                return print(status)
            time.sleep(1)
        print(get_health(nodes[0]), call_api(url, "DELETE", "/_nodes/n3"))
        return f"the drain waits without a problem: {status}"


run_reproduction(main)
