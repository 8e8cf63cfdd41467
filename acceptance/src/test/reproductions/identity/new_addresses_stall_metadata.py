"""R15, R1: two nodes that are no seeds restart at new addresses, and the metadata group never
elects a leader again.

All five nodes run, and every `seeds` entry is right. Placement has moved two metadata voters to n3
and n4, here because n1 and n2 were drained for a while. The control restarts n3 and n4 at their old
addresses.
"""

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(5)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        for name in ("n1", "n2"):
            call_checked(url, "POST", f"/_nodes/{name}/_drain")
            wait_until(
                lambda name=name: call_api(url, "GET", f"/_nodes/{name}/_drain")[1].get(
                    "completed"
                ),
                90,
                f"drain of {name}",
            )
        for name in ("n1", "n2"):
            call_checked(url, "DELETE", f"/_nodes/{name}/_drain")
        wait_for_green(nodes)
        for node in nodes[3:]:
            node.kill()
        for node in nodes[3:]:
            node.slot += 0 if CONTROL else 5
            node.start()
        for node in nodes[3:]:
            node.wait_for_port()
        try:
            wait_for_green(nodes, 80)
        except TimeoutError:
            status, _ = call_api(url, "PUT", "/listings/_doc/L1?timeout=3s", {"price": 2})
            return (
                f"80 s after all nodes are running again, a write gets {status}: "
                f"{get_health(nodes[0])['problems']}"
            )


run_reproduction(main)
