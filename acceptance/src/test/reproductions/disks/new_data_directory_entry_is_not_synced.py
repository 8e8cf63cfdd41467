"""operations-142 (B1): a node that creates its data directory never syncs the parent directory, so
a power loss can remove it with all acknowledged writes.

strace records mkdir and fsync. After SIGKILL, the script emulates the power loss by removing each
directory whose parent was not synced after its creation, as POSIX allows. --control creates the
data directory before the start. --previous runs CEDARLINE_0_4_0. Needs strace.
"""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction, wait_until

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
WRITE_COUNT = 10


def list_unsynced_directories(trace_file, root):
    unsynced = set()
    for line in trace_file.read_text().splitlines():
        if created := re.search(r'mkdir(?:at)?\(.*?"([^"]+)"', line):
            unsynced.add(Path(created[1]))
        elif synced := re.search(r"sync\(\d+<([^>]+)>", line):
            unsynced = {path for path in unsynced if path.parent != Path(synced[1])}
    return [path for path in unsynced if path.is_relative_to(root) and path.exists()]


def count_documents(url):
    paths = (f"/listings/_doc/L{number}" for number in range(WRITE_COUNT))
    return sum(call_api(url, "GET", path)[0] == 200 for path in paths)


def main():
    with Deployment() as deployment:
        launcher, trace_file = deployment.directory / "traced", deployment.directory / "trace"
        launcher.write_text(
            f"#!/bin/sh\nexec strace -f --seccomp-bpf -y -qq -o {trace_file} -e status=successful "
            f'-e trace=mkdir,mkdirat,fsync,fdatasync {EXECUTABLE} "$@"\n'
        )
        launcher.chmod(0o755)
        if CONTROL:
            (deployment.directory / "n0").mkdir()
        (node,) = deployment.form_cluster(1, executable=launcher)
        tracer_id = node.process.pid
        process_id = int(Path(f"/proc/{tracer_id}/task/{tracer_id}/children").read_text())
        try:
            call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
            for number in range(WRITE_COUNT):
                call_checked(node.url, "PUT", f"/listings/_doc/L{number}", {"price": number})
        finally:
            os.kill(process_id, signal.SIGKILL)
            node.process.wait()
        removed = list_unsynced_directories(trace_file, deployment.directory)
        for directory in removed:
            shutil.rmtree(directory, ignore_errors=True)
        node.executable = EXECUTABLE
        node.start().wait_for_port()
        try:
            wait_until(lambda: count_documents(node.url) == WRITE_COUNT, 20, "documents")
        except TimeoutError:
            names = [path.name for path in removed]
            return f"{names} was not synced, and {count_documents(node.url)} of 10 writes remain"
    return None


run_reproduction(main)
