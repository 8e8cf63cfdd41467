"""B1, R3: a replaced process makes its old disk current again while it shuts down, and saved writes
are lost.

n1 is down and n2 hangs (SIGSTOP). n2's disk is copied to another path of the same machine, starts
there, gets `trust-disk`, and acknowledges 20 writes with n0. All processes are stopped, the hung
one last, with SIGTERM and SIGCONT as systemd does. Then n1 starts, and n2 at its former path.
--control ends the hung process with SIGKILL.
"""

import shutil
import signal
import time

from operations_support import Deployment, call_api, call_checked, trust_copied_disk, wait_for_green
from placement_support import holds_within

from cluster import CONTROL, run_reproduction, wait_until


def is_write_acknowledged(node, document_id, timeout_seconds):
    """Repeats the write for timeout_seconds, because a 503 can come before its timeout."""
    path = f"/listings/_doc/{document_id}?timeout={timeout_seconds}s"
    return holds_within(
        lambda: call_api(node.url, "PUT", path, {"price": 2})[0] < 300, timeout_seconds
    )


def main():
    with Deployment() as deployment:
        nodes = first, second, original = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        wait_for_green(nodes)
        second.kill()
        original.process.send_signal(signal.SIGSTOP)
        copy = deployment.add_node("n2", 3, {**original.seeds, "n2": 3}, "copy")
        shutil.copytree(original.data_directory, copy.data_directory)
        first.kill()
        first.seeds = copy.seeds
        for node in (copy, first):
            node.start().wait_for_port()
        wait_until(lambda: trust_copied_disk(copy) == 200, 30, "trust-disk")
        for number in range(20):
            call_checked(first.url, "PUT", f"/listings/_doc/{number}?timeout=15s", {"price": 1})
        copy.stop()
        first.stop()
        if not CONTROL:
            original.process.terminate()
        original.stop(signal.SIGKILL if CONTROL else signal.SIGCONT)

        for node in [second.start(), original.start()]:
            node.wait_for_port()
        is_acknowledged = is_write_acknowledged(second, "later", 8)
        print("a write without n0 is acknowledged:", is_acknowledged)
        if not is_acknowledged:
            return None
        missing_count = sum(
            call_api(second.url, "GET", f"/listings/_doc/{number}")[0] == 404
            for number in range(20)
        )
        first.start()
        time.sleep(8)
        print(
            "n0 runs:",
            first.is_running(),
            [
                line[:300]
                for line in first.read_log().splitlines()
                if "ERROR" in line or "Exception" in line
            ],
        )
        if missing_count:
            return f"{missing_count} of 20 acknowledged writes get 404"


run_reproduction(main)
