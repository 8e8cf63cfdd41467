"""A5: a `_delete_by_query` outlasts the acknowledged deletion of its API key, if a new key gets the
same name while the task is being planned.

A paused follower delays the refresh at the task's start. Meanwhile the operator deletes the key and
creates another under its name. --control gives the new key another name.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from by_query_support import count_documents
from operations_support import Deployment, call_api, call_checked, wait_for_green, write_documents

from cluster import CONTROL, run_reproduction, wait_until

ROLES = {"roles": ["read", "write"]}


def select_follower(nodes):
    """Returns a node that leads neither the shard nor the metadata group."""
    shards = call_checked(nodes[0].url, "GET", "/_cat/shards?format=json")
    members = call_checked(nodes[0].url, "GET", "/_cat/nodes?format=json")
    leader_names = {row["node"] for row in shards if row["prirep"] == "p"}
    leader_names |= {row["name"] for row in members if row["cluster_manager"] == "*"}
    return next(node for node in nodes if node.name not in leader_names)


def main():
    with Deployment() as deployment:
        deployment.enable_security(["n0", "n1", "n2"])
        nodes = deployment.form_cluster(3)
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        write_documents(nodes[0].url, "listings", [(f"L{n}", {"price": n}) for n in range(1000)])
        key = call_checked(nodes[0].url, "PUT", "/_security/api_keys/job", ROLES)["api_key"]
        headers = {"Authorization": f"ApiKey {key}"}
        wait_for_green(nodes)
        follower = select_follower(nodes)
        url = next(node.url for node in nodes if node is not follower)
        count_documents(url, "listings")
        follower.process.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(1) as threads:
            parameters = "wait_for_completion=false&scroll_size=10&requests_per_second=50"
            path = f"/listings/_delete_by_query?{parameters}"
            body = {"query": {"match_all": {}}}
            start = threads.submit(call_api, url, "POST", path, body, headers)
            time.sleep(0.5)
            print(call_api(url, "DELETE", "/_security/api_keys/job?timeout=2s"))
            call_checked(url, "PUT", f"/_security/api_keys/{'job-2' if CONTROL else 'job'}", ROLES)
            print("the start is pending:", not start.done(), start.result())
        follower.process.send_signal(signal.SIGCONT)
        wait_until(lambda: not call_checked(url, "GET", "/_cluster/fences")["pending"], 30, "fence")
        if call_api(url, "GET", "/_security/whoami", None, headers)[0] != 401:
            raise RuntimeError("the former key is still accepted")
        time.sleep(1)
        first_count = count_documents(url, "listings")
        time.sleep(5)
        deleted_count = first_count - count_documents(url, "listings")
        if deleted_count == 0:
            return None
        return f"the task of the deleted key deleted {deleted_count} more documents in 5 s"


run_reproduction(main)
