"""R9, R15: a node of a former cluster becomes the metadata leader of a new cluster, and overwrites
its log.

As in the runbook, the old cluster is stopped, its disks are kept, and a new cluster is formed on
the same machines. Then n2 is started once on its kept disk. The control restarts n2 on its new
disk.
"""

import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        old_nodes = deployment.form_cluster(3, directory_prefix="old-")
        for number in range(30):
            call_checked(
                old_nodes[0].url, "PUT", f"/listings/_doc/L{number}", {f"field_{number}": 1}
            )
        for node in (
            old_nodes
        ):  # One rolling restart gives the old metadata group a higher term than a new group has.
            node.stop()
            node.start().wait_for_port()
            wait_for_green(old_nodes)
        for node in old_nodes:
            node.stop()

        nodes = deployment.form_cluster(3, directory_prefix="new-")
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L1", {"price": 1})
        wait_for_green(nodes)
        nodes[2].stop()
        if not CONTROL:
            try:
                old_nodes[2].start().wait_for_port()
            except RuntimeError as refusal:
                print(f"the foreign node did not start: {refusal}")
            time.sleep(5)
            old_nodes[2].stop()

        for node in nodes:
            node.stop()
        for node in nodes:
            node.start()
        try:
            wait_for_green(nodes, 75)
        except TimeoutError:
            status, response = call_api(nodes[0].url, "PUT", "/sellers?timeout=5s")
            errors = {
                line
                for line in nodes[0].read_log().splitlines()
                if "does not apply to version" in line
            }
            return (
                "75 s after the foreign node was stopped and all three nodes were restarted on "
                "their own disks: "
                f"{get_health(nodes[0])['problems']}; PUT /sellers gets {status} "
                f"{response.get('error', {}).get('type')}; log of n0: {sorted(errors)}"
            )


run_reproduction(main)
