"""L10, O8: health turns green while a dead node is still one of a shard's four voters, so the next
loss ends its majority.

n4 dies, and its replicas are rebuilt. n3 is killed as soon as `wait_for_status=green` returns. The
control waits 5 s longer.
"""

import time

from operations_support import Deployment, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(5, options=["--dead-node-timeout", "8s"])
        url = nodes[0].url

        def list_holders(index_name):
            return {
                row["node"]
                for row in call_checked(url, "GET", "/_cat/shards?format=json")
                if row["index"] == index_name
            }

        # Keeps one index, whose only shard is on n3 and n4. They are no metadata voters.
        index_names = []
        while not index_names or not {"n3", "n4"} <= list_holders(index_names[-1]):
            if len(index_names) == 12:
                raise RuntimeError("none of 12 indices is placed on both n3 and n4")
            index_names.append(f"listings-{len(index_names)}")
            call_checked(url, "PUT", f"/{index_names[-1]}")
        for index_name in index_names[:-1]:
            call_checked(url, "DELETE", f"/{index_name}")
        wait_for_green(nodes)

        nodes[4].kill()
        wait_until(lambda: get_health(nodes[0])["status"] != "green", 20, "yellow health")
        call_checked(url, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
        time.sleep(5 if CONTROL else 0)
        nodes[3].kill()
        time.sleep(15)
        health = get_health(nodes[0])
        if health["status"] == "red":
            return f"one node stopped after green health, and 15 s later: {health['problems']}"


run_reproduction(main)
