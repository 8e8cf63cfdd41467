"""R1, R15: after a seed was replaced at a new address, a node that restarts uses the old address
again, permanently.

The control gives the replacement the address of the replaced node.
"""

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L0", {"price": 1})
        wait_for_green(nodes)
        nodes[2].kill()
        slot = 2 if CONTROL else 7
        nodes[2] = (
            deployment.add_node("n2", slot, {"n0": 0, "n1": 1, "n2": slot}, "replacement")
            .start()
            .wait_for_port()
        )
        wait_for_green(nodes)

        nodes[1].kill()
        nodes[1].start().wait_for_port()
        try:
            wait_for_green(nodes, 45)
            return None
        except TimeoutError:
            problem = get_health(nodes[1])["problems"][0]
        nodes[0].kill()
        statuses = [
            call_api(
                nodes[2].url,
                "PUT",
                f"/listings/_doc/L{number}?timeout=3s",
                {"price": 2},
                {"Idempotency-Key": "edit"},
            )[0]
            for number in range(5)
        ]
        return (
            f"45 s after its restart, n1 reports [{problem}]; with n0 stopped and the majority "
            "n1, n2 running, "
            f"writes get {statuses}"
        )


run_reproduction(main)
