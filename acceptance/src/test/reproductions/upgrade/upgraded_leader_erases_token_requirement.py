"""K4, O8: after release 0.4.0 has led a shard, a leader of 0.3.0 accepts a sink cursor without its
token, and skips events.

One node is upgraded, and leads the shard. The sink stops with 50 of 100 events, and the node is
rolled back. The sink returns with a cursor that is 30 events too high, and without a token. The
consumer must become `failed`.
--control restarts the same node with release 0.3.0.
"""

import os

from feed_support import HASH_COUNT, Sink
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, write_documents
from placement_support import find_leader_name
from restore_support import wait_for_final_status
from upgrade_support import install_release, move_leadership

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main():
    previous_executable = os.environ["CEDARLINE_0_3_0"]
    sink = Sink(BASE_PORT + 20)
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=previous_executable)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        definition = {"type": "queue", "url": sink.url, "topic": "audit"}
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": definition})
        write_documents(url, "listings", [(f"A{number}", {}) for number in range(49)])
        wait_until(lambda: len(sink.event_ids) == 49, 60, "delivery of 49 events")

        node = next(each for each in nodes if each.name != find_leader_name(url, "listings"))
        install_release(node, nodes, previous_executable if CONTROL else CURRENT_EXECUTABLE)
        move_leadership(nodes, "listings", [node])
        write_documents(node.url, "listings", [("A49", {})])
        wait_until(lambda: len(sink.event_ids) == 50, 60, "delivery of 50 events")
        wait_for_final_status(url, "audit")
        sink.is_available = False
        write_documents(node.url, "listings", [(f"B{number}", {}) for number in range(50)])
        install_release(node, nodes, previous_executable)

        with sink.lock:
            position = max(position for _, _, position in sink.cursor)
            sink.cursor, sink.tokens = [(0, HASH_COUNT, position + 30)], []
        sink.is_available = True
        status = wait_for_final_status(url, "audit")
        print(f"state: {status['state']}; last_error: {status.get('last_error')}")
        if status["state"] != "failed" and len(sink.event_ids) != 100:
            return (
                f"the consumer is {status['state']} with a lag of 0, and its sink has "
                f"{len(sink.event_ids)} of 100 events"
            )
    return None


run_reproduction(main)
