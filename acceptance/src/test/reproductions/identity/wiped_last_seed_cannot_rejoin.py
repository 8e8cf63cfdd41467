"""R2: a wiped node never rejoins if it is the last of its seeds that is still in the cluster.

All nodes have the seeds n0 and n3. n3 is drained and stopped, which docs/placement.md permits. Then
n0 is wiped.
--control restarts n0 with itself as its only seed.
"""

import shutil

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    get_health,
    run_checked,
    run_command,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        nodes = [
            deployment.add_node(f"n{slot}", slot, {"n0": 0, "n3": 3}).start() for slot in range(4)
        ]
        deployment.bootstrap_cluster(nodes)
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        call_checked(nodes[0].url, "PUT", "/listings/_doc/saved", {"price": 1})
        wait_for_green(nodes)
        run_checked("node", "drain", "n3", "--url", nodes[0].url)
        nodes.pop().stop()
        wait_until(
            lambda: run_command("node", "remove", "n3", "--url", nodes[0].url)[0] == 0,
            40,
            "removal of n3",
        )
        wait_for_green(nodes)
        wiped = nodes[0]
        wiped.kill()
        shutil.rmtree(wiped.data_directory)
        call_checked(nodes[1].url, "PUT", "/listings/_settings", {"refresh_interval": "2s"})
        wait_until(
            lambda: get_health(nodes[1]).get("number_of_nodes") == 2,
            40,
            "detection of the stopped n0",
        )
        if CONTROL:
            wiped.seeds = {"n0": 0}
        wiped.start().wait_for_port()
        try:
            wait_for_green(nodes, 40)
        except TimeoutError:
            return (
                "after 40 s, a get at n0 gives "
                f"{call_api(wiped.url, 'GET', '/listings/_doc/saved')}; "
                f"health at n1 is {get_health(nodes[1])['status']}"
            )


run_reproduction(main)
