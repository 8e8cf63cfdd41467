"""R9: a refused second node with a live node's name takes that name at an election of the metadata
leader.

The original node never stops. The control gives the second node an unused name.
"""

import signal
import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

MAX_ELECTION_COUNT = 8


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(4)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 4}})
        call_checked(
            url, "PUT", "/drafts", {"settings": {"number_of_shards": 4, "number_of_replicas": 0}}
        )
        wait_for_green(nodes)
        second_node = deployment.add_node(
            "n4" if CONTROL else "n3", 7, nodes[0].seeds, "second"
        ).start()
        try:
            second_node.wait_for_port()
            time.sleep(3)
            print(
                "status of a write to the second node:",
                call_api(second_node.url, "PUT", "/listings/_doc/L1", {})[0],
            )
        except (RuntimeError, OSError) as refusal:
            print(f"the second node has stopped: {refusal}")

        def list_nodes():
            return {row["name"]: row for row in call_checked(url, "GET", "/_cat/nodes?format=json")}

        for election_count in range(1, (2 if CONTROL else MAX_ELECTION_COUNT) + 1):
            leader = wait_until(
                lambda: [
                    node for node in nodes[:3] if list_nodes()[node.name]["cluster_manager"] == "*"
                ],
                30,
                "metadata leader among n0, n1 and n2",
            )[0]
            leader.process.send_signal(signal.SIGSTOP)
            time.sleep(1.2)
            leader.process.send_signal(signal.SIGCONT)
            time.sleep(6)
            if list_nodes()["n3"]["http_address"] != f"127.0.0.1:{BASE_PORT + 3}":
                time.sleep(10)
                health = get_health(nodes[0])
                return (
                    f"after {election_count} elections, n3 is the second process; the original "
                    "is refused: "
                    f"{'is already running' in nodes[3].read_log()}; health is "
                    f"{health['status']}: {health['problems']}"
                )


run_reproduction(main)
