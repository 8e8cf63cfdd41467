"""A5: a node that missed the acknowledged deletion of an API key lets that key cancel a task, and
delete the record of a load.

n2 is down during the deletion, and starts while the others are paused. The requests reach it then,
and the others resume a second later. --control deletes the key while n2 runs. EXECUTABLE selects a
release.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    run_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def signal_nodes(nodes, signal_number):
    for node in nodes:
        node.process.send_signal(signal_number)


def main():
    with Deployment() as deployment:
        deployment.enable_security(["n0", "n1", "n2"])
        executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        nodes = deployment.form_cluster(3, executable=executable)
        url, lagging_node = nodes[0].url, nodes[2]
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        input_file = deployment.directory / "listings.ndjson"
        input_file.write_text("".join(f'{{"price": {n}}}\n' for n in range(100)))
        options = ["--url", url, "--state-directory", deployment.directory / "state"]
        run_checked("load", input_file, "--index", "listings", *options, executable=executable)
        load_id = call_checked(url, "GET", "/listings/_loads")["loads"][0]["load_id"]
        throttle = "wait_for_completion=false&scroll_size=1&requests_per_second=0.01"
        path = f"/listings/_update_by_query?{throttle}"
        task = call_checked(url, "POST", path, {"doc": {"hidden": True}})["task"]
        key = call_checked(url, "PUT", "/_security/api_keys/job", {"roles": ["read", "write"]})
        headers = {"Authorization": f"ApiKey {key['api_key']}"}
        wait_for_green(nodes)
        if not CONTROL:
            lagging_node.stop()
        if not call_checked(url, "DELETE", "/_security/api_keys/job")["acknowledged"]:
            raise RuntimeError("the deletion is not acknowledged")
        requests = [
            ("POST", f"/_tasks/{task}/_cancel", None),
            ("DELETE", f"/listings/_loads/{load_id}", None),
            ("PUT", "/listings/_doc/L1", {"price": 1}),
        ]
        signal_nodes(nodes[:2], signal.SIGSTOP)
        if not CONTROL:
            lagging_node.start().wait_for_port()
        with ThreadPoolExecutor(len(requests)) as threads:
            futures = [
                threads.submit(call_api, lagging_node.url, *request, headers)
                for request in requests
            ]
            time.sleep(1)
            signal_nodes(nodes[:2], signal.SIGCONT)
            statuses = [future.result()[0] for future in futures]
        wait_for_green(nodes)
        effects = {
            "task cancelled": call_checked(url, "GET", f"/_tasks/{task}")["task"]["cancelled"],
            "record deleted": not call_checked(url, "GET", "/listings/_loads")["loads"],
            "document written": call_api(url, "GET", "/listings/_doc/L1")[0] == 200,
        }
        print(statuses, effects)
        return f"the deleted key got {statuses}: {effects}" if any(effects.values()) else None


run_reproduction(main)
