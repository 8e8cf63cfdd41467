"""limits-32 (L1, L2): completion_merge_exhausts_heap.py, with segments that 0.4.0 wrote under a
larger heap. With --control, the titles are keywords.
"""

import os

import operations_support
from completion_merge_exhausts_heap import load_titles
from limits_support import log_request
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked

from cluster import run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        operations_support.SERVER_JAVA_OPTIONS = "-Xmx1g -XX:ActiveProcessorCount=2"
        (node,) = deployment.form_cluster(1, executable=os.environ["CEDARLINE_0_4_0"])
        load_titles(node.url, lambda: not node.is_running())
        call_checked(node.url, "POST", "/listings/_refresh")
        call_checked(node.url, "POST", "/listings/_flush")
        node.stop()
        operations_support.SERVER_JAVA_OPTIONS = "-Xmx384m -XX:ActiveProcessorCount=2"
        node.executable = CURRENT_EXECUTABLE
        node.start().wait_for_port()
        wait_until(lambda: log_request(node.url, "GET", "/listings/_count")[0] == 200, 180, "count")
        path = "/listings/_forcemerge?max_num_segments=1"
        status = log_request(node.url, "POST", path, None, 300)[0]
        if status != 200 or not node.is_running():
            error_count = node.read_log().count("java.lang.OutOfMemoryError")
            return f"the merge got {status} ({error_count} OutOfMemoryError)"
        return None


run_reproduction(main)
