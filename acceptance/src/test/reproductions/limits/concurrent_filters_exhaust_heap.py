"""L1, L2: concurrent gets with a long filter_path exhaust the heap, and the node exits.

Each slow filter has its own virtual thread, which holds the compiled patterns outside any budget.
--control sends as many gets with two patterns. EXECUTABLE selects another release.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked

from cluster import CONTROL, NETWORK_ERRORS, run_reproduction, send_request

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 1000))
PATTERNS = [f"**.*x{number}" for number in range(400)] + [".".join("a" * 5500)]


def send_get(url):
    path = "/listings/_doc/1?filter_path=" + ",".join(PATTERNS[:2] if CONTROL else PATTERNS)
    try:
        return send_request(url, "GET", path, timeout=100)[0]
    except NETWORK_ERRORS as error:
        return type(error).__name__


def main():
    with Deployment() as deployment, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        (node,) = deployment.form_cluster(1, executable=executable)
        call_checked(node.url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        call_checked(
            node.url, "PUT", "/listings/_doc/1", {"offers": [{".".join("p" * 10): 1}] * 550}
        )
        start_time = time.monotonic()
        statuses = Counter(executor.map(send_get, [node.url] * CLIENT_COUNT))
        print(f"{time.monotonic() - start_time:.0f} s: {statuses}")
        time.sleep(2)
        if not node.is_running():
            lines = [line for line in node.read_log().splitlines() if "OutOfMemory" in line]
            return f"the node exited with {node.process.returncode}: {lines[:1]}"
        return None


run_reproduction(main)
