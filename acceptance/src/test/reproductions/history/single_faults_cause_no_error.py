"""One fault at a time causes a delay and no error at the other nodes (W14, R1, R18, R21, R22).

Clients of n3 send keyed and keyless increments and gets with the default timeout, while one of the
other nodes at a time is killed, stopped, paused, slowed down or drained, and the index is split.
Every request must succeed, and the counters must equal the acknowledged increments. --control
injects no fault.
"""

import collections
import os
import random
import signal
import threading
import time

from history_support import create_uuid7, get_error_type, try_request
from operations_support import Deployment, call_checked, wait_for_green
from placement_support import pause_repeatedly, start_cluster

from cluster import CONTROL, run_reproduction

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 90))
DOCUMENT_COUNT = 40
INCREMENT = {"script": "ctx._source.likes += 1", "upsert": {"likes": 1}}


def inject_fault(kind, node, url, shard_counts):
    if kind in ("kill", "terminate"):
        node.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        time.sleep(random.choice([0, 1, 4]))
        node.start().wait_for_port()
    elif kind == "pause":
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(random.choice([1, 2.5, 5]))
        node.process.send_signal(signal.SIGCONT)
    elif kind == "slow":
        with pause_repeatedly([node], 0.2, 0.05):
            time.sleep(6)
        node.kill()  # A restart ends the mark.
        node.start().wait_for_port()
    elif kind == "drain":
        call_checked(url, "POST", f"/_nodes/{node.name}/_drain")
        time.sleep(8)
        call_checked(url, "DELETE", f"/_nodes/{node.name}/_drain")
    elif shard_counts:
        try_request(url, "POST", "/listings/_reshard", {"number_of_shards": shard_counts.pop(0)})


def main():
    with Deployment() as deployment:
        nodes = start_cluster(deployment, {f"n{number}": [] for number in range(4)})
        url, stopping, results, faults = nodes["n3"].url, threading.Event(), [], []
        mappings = {"properties": {"likes": {"type": "long"}}}
        body = {"settings": {"number_of_shards": 2}, "mappings": mappings}
        call_checked(url, "PUT", "/listings", body)
        wait_for_green(list(nodes.values()))

        def send_requests(kind):
            while not stopping.wait(0.02):
                document_id = f"L{random.randrange(DOCUMENT_COUNT)}"
                headers = {"Idempotency-Key": create_uuid7()} if kind == "keyed" else None
                status, response = (
                    try_request(url, "GET", f"/listings/_doc/{document_id}")
                    if kind == "get"
                    else try_request(
                        url, "POST", f"/listings/_update/{document_id}", INCREMENT, headers
                    )
                )
                error = response["error"] if get_error_type(response) else status < 0 and status
                results.append((kind, document_id, error and (faults[-1:], status, error)))

        kinds = ["keyed", "keyless", "get"] * 2
        threads = [threading.Thread(target=send_requests, args=(kind,)) for kind in kinds]
        for thread in threads:
            thread.start()
        try:
            end, shard_counts = time.monotonic() + DURATION_SECONDS, [4, 8]
            while time.monotonic() < end:
                if not CONTROL:
                    kind = random.choice(["kill", "terminate", "pause", "slow", "drain", "split"])
                    faults.append((kind, f"n{random.randrange(3)}"))
                    inject_fault(kind, nodes[faults[-1][1]], url, shard_counts)
                time.sleep(1)
                wait_for_green(list(nodes.values()))
        finally:
            stopping.set()
            for thread in threads:
                thread.join()

        print(f"{len(results)} requests, faults: {collections.Counter(kind for kind, _ in faults)}")
        if errors := [(kind, error) for kind, _, error in results if error]:
            return f"{len(errors)} requests failed, such as {errors[:3]}"
        expected = collections.Counter(name for kind, name, _ in results if kind != "get")
        actual = {
            name: call_checked(url, "GET", f"/listings/_doc/{name}")["_source"]["likes"]
            for name in expected
        }
        return None if actual == expected else f"the counters are {actual}, expected {expected}"


run_reproduction(main)
