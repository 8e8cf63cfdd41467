"""cluster-9 (R2): a wiped node joins a foreign cluster if that is the only one to answer at its
seeds.

--control starts no foreign cluster.
"""

import shutil
import time

from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        call_checked(nodes[2].url, "PUT", "/listings/_doc/L1", {})
        for node in nodes:
            node.kill()
        if not CONTROL:
            deployment.form_cluster(1, directory_prefix="foreign-")
        shutil.rmtree(nodes[2].data_directory)
        nodes[2].start().wait_for_port()
        time.sleep(10)
        if call_api(nodes[2].url, "GET", "/listings/_doc/L1")[0] == 404:
            return "an acknowledged write gets 404"


run_reproduction(main)
