"""B2, H11, O8: during an upgrade, a retry through an alias is written again if its first attempt
named the index, and release 0.3.0 leads that index.

Release 0.3.0 alone returns the first outcome, and release 0.4.0 alone a 422. Either is right.
--control restarts the node with release 0.3.0. --previous-first sends the first attempt and the
switch through a node of 0.3.0, so that only the retry meets the upgraded node.
"""

import os
import sys

from history_support import create_uuid7
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked, read_feed
from placement_support import find_leader_name
from upgrade_support import install_release, move_leadership, switch_alias

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    previous_executable = os.environ["CEDARLINE_0_3_0"]
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=previous_executable)
        url, settings = nodes[0].url, {"number_of_shards": 1}
        aliases = {"listings": {}, "preview": {}}
        call_checked(url, "PUT", "/listings-1", {"settings": settings, "aliases": aliases})
        call_checked(url, "PUT", "/listings-2", {"settings": settings})
        switch_alias(url, "preview")

        leader_name = find_leader_name(url, "listings-1")
        upgraded_node = next(node for node in nodes if node.name != leader_name)
        previous_nodes = [node for node in nodes if node is not upgraded_node]
        executable = previous_executable if CONTROL else CURRENT_EXECUTABLE
        install_release(upgraded_node, nodes, executable)
        url = previous_nodes[0].url if "--previous-first" in sys.argv else upgraded_node.url
        key = create_uuid7()
        headers, source = {"Idempotency-Key": key}, {"price": 1}
        first = call_checked(url, "PUT", "/listings-1/_doc/L1", source, headers)
        switch_alias(url, "listings")
        move_leadership(nodes, "listings-1", previous_nodes)
        status, retry = call_api(upgraded_node.url, "PUT", "/listings/_doc/L1", source, headers)
        print(f"first: {first}\nretry: {status} {retry}")
        if status >= 500:
            raise RuntimeError(f"the retry got {status}")
        event_count = 0
        for name in ("listings-1", "listings-2"):
            call_checked(url, "PUT", f"/_feed/audit-{name}", {"index": name, "start": "earliest"})
            events = read_feed(url, f"audit-{name}")[0]
            event_count += sum(event["idempotency_key"] == key for event in events)
        if event_count != 1:
            return f"the retry got {status}, and its key has {event_count} events"
    return None


run_reproduction(main)
