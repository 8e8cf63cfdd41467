"""B1, B2, R9: a copy of a cluster, started to rehearse the upgrade, connects to the original.

The copy has its own ports and runtime directory, and its `seeds` name only its own nodes. A node
that does not find a peer at its seed address tries the address in the copied cluster state, which
is that of the original. PREVIOUS_CEDARLINE is the launcher of 0.2.0, which the original runs. In
the control, the copy runs 0.2.0 too. With `--stopped-node`, both run this build at feature level 2,
or 0.2.0 in the control, and one node of the original is stopped while the copy runs.
"""

import os
import shutil
import sys
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    Server,
    call_api,
    call_checked,
    get_health,
    wait_for_green,
)

from cluster import CONTROL, NETWORK_ERRORS, run_reproduction

STOPS_NODE = "--stopped-node" in sys.argv


def write_document(node: Server, document_id: str) -> bool:
    try:
        path = f"/listings/_doc/{document_id}?timeout=1s"
        return call_api(node.url, "PUT", path, {"price": 1})[0] < 300
    except NETWORK_ERRORS:
        return False


def find_ids(node: Server, document_ids: list[str], found: bool | None) -> list[str]:
    """Returns the ids whose get has the given `found`, which is None for an error."""
    if not document_ids or not node.is_running():
        return []
    body = {"ids": document_ids}
    response = call_api(node.url, "POST", "/listings/_mget?timeout=3s", body)[1]
    documents = response.get("docs", [{"_id": each} for each in document_ids])
    return [each["_id"] for each in documents if each.get("found") is found]


def main() -> str | None:
    previous_executable = os.environ["PREVIOUS_CEDARLINE"]
    executable = previous_executable if CONTROL else CURRENT_EXECUTABLE
    with Deployment() as deployment:
        originals = deployment.form_cluster(
            3, executable=executable if STOPS_NODE else previous_executable
        )
        call_checked(originals[0].url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        wait_for_green(originals)
        seeds = {node.name: node.slot + 10 for node in originals}
        copies = [
            deployment.add_node(name, slot, seeds, f"copy-{name}", executable=executable)
            for name, slot in seeds.items()
        ]
        for original in originals:
            original.stop()
        for original, copy in zip(originals, copies, strict=False):
            shutil.copytree(original.data_directory, copy.data_directory)
            copy.runtime_directory = f"{deployment.runtime_directory}/copy"
        for original in originals:
            original.start()
        wait_for_green(originals)
        saved_ids = [f"L{number}" for number in range(60)]
        if not all(write_document(originals[0], each) for each in saved_ids):
            raise RuntimeError("a write failed before the copy started")
        if STOPS_NODE:
            originals[0].stop()

        # The other copies exit, because the first finds their names at the original's addresses.
        copies[0].start().wait_for_port()
        for copy in copies[1:]:
            copy.start()
        test_ids = []
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            suffix = os.urandom(4).hex()
            if write_document(copies[0], f"test-{suffix}"):
                test_ids.append(f"test-{suffix}")
            if write_document(originals[1], f"live-{suffix}"):
                saved_ids.append(f"live-{suffix}")
            time.sleep(0.02)
        print("exit codes:", [node.process.poll() for node in originals + copies])
        for copy in copies:
            copy.stop()
        time.sleep(15)
        print("health problems:", get_health(originals[1]).get("problems"))

        print(f"saved writes: {len(saved_ids)} in the original, {len(test_ids)} in the copy")
        problems = []
        for node in originals[1:]:
            counts = {
                "saved writes are missing": len(find_ids(node, saved_ids, False)),
                "saved writes cannot be read": len(find_ids(node, saved_ids, None)),
                "writes to the copy are present": len(find_ids(node, test_ids, True)),
            }
            problems += [f"{node.name}: {count} {text}" for text, count in counts.items() if count]
            if not node.is_running():
                problems.append(f"{node.name} exited with {node.process.returncode}")
        if problems:
            return f"in the original cluster, after the copy has stopped: {problems}"
    return None


run_reproduction(main)
