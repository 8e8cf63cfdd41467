"""A shard with a leader and a reachable majority accepts writes (W14, W15).

The coordinator m0 is a dedicated manager, and the round trip to each data node takes 60 ms. The
shard's leader is stopped and started, and health becomes green. Then the next leader is stopped. A
write 5 s later gets 503 "has no majority", which names the node that has long been running again.
--control waits 31 s between the two stops.
"""

import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green
from placement_support import PROXY_HOST, find_leader_name, start_cluster, start_delay_proxy

from cluster import CONTROL, run_reproduction

ONE_WAY_DELAY_SECONDS = 0.03


def main():
    options_by_name = {"m0": ["--roles", "cluster_manager"]}
    for slot in range(1, 4):
        options_by_name[f"n{slot}"] = ["--roles", "data,search", "--publish-host", PROXY_HOST]
        start_delay_proxy(slot, ONE_WAY_DELAY_SECONDS)
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name, seed_count=1)
        url = nodes["m0"].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        wait_for_green(list(nodes.values()))
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})

        first = nodes[find_leader_name(url, "listings")]
        first.stop()
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        first_write_time = time.monotonic()
        first.start().wait_for_port()
        wait_for_green(list(nodes.values()))
        time.sleep(31 if CONTROL else 0)

        second = nodes[find_leader_name(url, "listings")]
        if second is first:
            raise RuntimeError(f"{first.name} leads again")
        second.stop()
        time.sleep(5)
        leader_name = find_leader_name(url, "listings")
        health = get_health(nodes["m0"])["status"]
        start = time.monotonic()
        status, response = call_api(url, "PUT", "/listings/_doc/L1", {"price": 3})
        result = (
            f"{first.name} was restarted, {second.name} is stopped, {leader_name} leads, and health"
            f" is {health}; {start - first_write_time:.0f} s after the previous write, a write got"
            f" {status} after {(time.monotonic() - start) * 1000:.0f} ms: {response.get('error')}"
        )
        print(result)
        if status == 200 and not CONTROL and start - first_write_time > 29:
            raise RuntimeError("the restart took over 29 s")
        return None if status == 200 else result


run_reproduction(main)
