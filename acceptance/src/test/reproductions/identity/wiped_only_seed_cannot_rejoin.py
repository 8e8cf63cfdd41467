"""J28 (R2): a node that is the only seed of its cluster does not rejoin with an empty disk, though
the other two nodes run.

--control keeps all three seeds.
"""

from history_support import FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked, wait_until


def main():
    with FaultCluster(3) as cluster:
        for node in cluster.nodes:
            cluster.kill(node)
            if not CONTROL:
                position = node["command"].index("--seeds") + 1
                node["command"][position] = node["command"][position].split(",")[0]
            cluster.restart(node)
        cluster.wait_for_green()
        send_checked(cluster.urls[1], "PUT", "/listings/_doc/L1?timeout=60s", {})
        cluster.wait_for_green()
        seed = cluster.nodes[0]
        cluster.kill(seed)
        cluster.wipe_disk(seed)
        cluster.restart(seed)
        try:
            wait_until(cluster.is_green, 90, "green health")
        except TimeoutError:
            return (
                "after 90 s a get on n0 has status "
                f"{try_request(seed['url'], 'GET', '/listings/_doc/L1')[0]}; "
                "n1 reports "
                f"{try_request(cluster.urls[1], 'GET', '/_cluster/health')[1].get('problems')}"
            )


run_reproduction(main)
