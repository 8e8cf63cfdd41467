"""B1, R9: a copy of a cluster whose nodes are all seeds joins the original through an empty node.

n2 of the original is down, so only the disks of n0 and n1 are copied, and n2 of the copy starts
empty. It fetches the copied cluster state from n0, and tries the stored address of n1, which starts
10 s later. --control copies the disk of n2 too. With --new-node, the whole original runs, and the
empty node of the copy is a further seed, n3; its control does not start n3.
"""

import os
import re
import shutil
import sys
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    Server,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, NETWORK_ERRORS, run_reproduction

ADDS_NODE = "--new-node" in sys.argv


def request_document(node: Server, method: str, document_id: str) -> int:
    body = {"price": 1} if method == "PUT" else None
    try:
        return call_api(node.url, method, f"/listings/_doc/{document_id}?timeout=2s", body)[0]
    except NETWORK_ERRORS:
        return 0


def find_refusal(node: Server) -> str | None:
    match = re.search(r"node \[\w+\] refuses this process.{0,110}", node.read_log())
    return match[0] if match else None


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
    with Deployment() as deployment:
        originals = deployment.form_cluster(3, executable=executable)
        call_checked(originals[0].url, "PUT", "/listings/_doc/L1", {"price": 1})
        wait_for_green(originals)
        seeds = {node.name: node.slot + 10 for node in originals}
        if ADDS_NODE:
            seeds["n3"] = 13
        copies = [
            deployment.add_node(name, slot, seeds, f"copy-{name}", executable=executable)
            for name, slot in seeds.items()
        ]
        for original in originals:
            original.stop()
        for original, copy in zip(originals, copies, strict=False):
            if CONTROL or ADDS_NODE or original.name != "n2":
                shutil.copytree(original.data_directory, copy.data_directory)
            copy.runtime_directory = f"{deployment.runtime_directory}/copy"
            original.start()
        wait_for_green(originals)
        if not ADDS_NODE:
            originals[2].stop()
        elif not CONTROL:
            copies[3].start()

        for copy in (copies[0], copies[2]):
            copy.start()
        time.sleep(10)
        copies[1].start()
        test_ids, deadline = [], time.monotonic() + 15
        while time.monotonic() < deadline:
            document_id = os.urandom(4).hex()
            if request_document(copies[2], "PUT", document_id) == 201:
                test_ids.append(document_id)
            time.sleep(0.5)
        print("exit codes:", [node.process.poll() for node in originals + copies if node.process])
        print(f"{len(test_ids)} writes to the copy")
        for copy in copies:
            copy.kill()
        problems = [
            f"{node.name} exited with {node.process.returncode}: {find_refusal(node)}"
            for node in originals[:2]
            if not node.is_running()
        ]
        if any(request_document(originals[1], "GET", each) == 200 for each in test_ids[:3]):
            problems.append("writes to the copy are present")
        if (status := request_document(originals[1], "PUT", "L1")) != 200:
            problems.append(f"a write gets {status}")
        return f"in the original cluster: {problems}" if problems else None


run_reproduction(main)
