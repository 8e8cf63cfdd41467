"""J27 (X5): with one replica dead, the reboot of a second stalls the shard, though a majority runs.

An empty runtime directory stands for the reboot. --control restarts only the process.
"""

import tempfile

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L1", {})
        wait_for_green(nodes)
        nodes[2].kill()
        nodes[1].kill()
        if not CONTROL:
            nodes[1].runtime_directory = tempfile.mkdtemp(dir=deployment.runtime_directory)
        nodes[1].start().wait_for_port()
        status = call_api(nodes[0].url, "GET", "/listings/_doc/L1?timeout=30s")[0]
        if status != 200:
            problems = get_health(nodes[0])["problems"]
            return f"two of three nodes run, but a get has status {status} after 30 s: {problems}"


run_reproduction(main)
