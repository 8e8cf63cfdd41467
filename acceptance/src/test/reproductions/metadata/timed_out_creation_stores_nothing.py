"""leads-7 (H13): the link to the metadata leader fails during PUT /_feed, whose 504 then creates
nothing.

With --control, no link fails.
"""

import time

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        send_checked(cluster.urls[0], "PUT", "/listings")
        cluster.wait_for_green()
        leader = find_metadata_leader_index(cluster)
        other = (leader + 1) % 3
        links = [(leader, other), (3 - leader - other, other)]
        if not CONTROL:
            network.set_links(links, Network.BUFFERING, trigger_pattern=b"CreateConsumer")
        status = send_request(cluster.urls[other], "PUT", "/_feed/audit", {"index": "listings"})[0]
        if not CONTROL:
            network.set_links(links, Network.RESETTING)
            time.sleep(1)
        network.open_links()
        cluster.wait_for_green()
        time.sleep(10)
        if status == 504 and send_request(cluster.urls[leader], "GET", "/_feed/audit")[0] == 404:
            return "the creation got 504, and the consumer does not exist"


run_reproduction(main)
