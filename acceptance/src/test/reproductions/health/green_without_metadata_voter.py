"""L10, O8: health is green while metadata voters are dead, so the next step of a rolling restart
loses the majority.

Five seeds give five metadata voters. Two nodes die, one after the other, and their shards are
rebuilt elsewhere. The control kills no node before the rolling restart.
"""

import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        seeds = {f"n{number}": number for number in range(5)}
        nodes = [
            deployment.add_node(name, slot, seeds, options=["--dead-node-timeout", "8s"]).start()
            for name, slot in seeds.items()
        ]
        url = nodes[0].url
        deployment.bootstrap_cluster(nodes)
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 5}})
        wait_for_green(nodes)
        for _ in range(0 if CONTROL else 2):
            nodes.pop().kill()
            try:
                wait_for_green(nodes, 60)
            except TimeoutError:
                problems = get_health(nodes[0])["problems"]
                print(f"problems: {problems}")
                if problems and all(problem.startswith("metadata") for problem in problems):
                    return None
                raise
            time.sleep(4)  # The dead node is still a voter of its shards when health turns green.
        health = get_health(nodes[0])
        nodes.pop().stop()
        time.sleep(3)
        status, _ = call_api(url, "PUT", "/listings/_doc/L1?timeout=5s", {"new_field": 1})
        print(f"status of a write with a new field: {status}")
        if status != 201:
            return (
                f"with 2 of 5 metadata voters dead, health was {health['status']} with problems "
                f"{health['problems']}; "
                f"after one node stops, a write with a new field gets {status}: "
                f"{get_health(nodes[0])['problems'][0]}"
            )


run_reproduction(main)
