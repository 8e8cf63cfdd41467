"""operations-19 (R15): all metadata voters restart at new addresses, and do not find each other.

Node n3 is no voter, keeps its address, and is in every node's seeds. --control also updates the
voters' addresses in the seeds.
"""

from operations_support import Deployment, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(4)
        voters = nodes[:3]
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L1", {"price": 1})
        for node in voters:
            node.kill()
            node.slot += 5
        for node in voters:
            node.seeds.update({seed.name: seed.slot for seed in (nodes if CONTROL else nodes[3:])})
            node.start()
        for node in voters:
            node.wait_for_port()
        try:
            wait_for_green(nodes, 45)
        except TimeoutError:
            return f"45 s after all nodes run again, health has {get_health(nodes[0])['problems']}"


run_reproduction(main)
