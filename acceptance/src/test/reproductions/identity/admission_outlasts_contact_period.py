"""R3, S1, B1: a disk from a time with one voter leads although both peers are reachable.

An index grows from one replica to three. Its first node's machine stops answering (SIGSTOP), and
the node is restored from an old snapshot at another address. The peers probe the former address for
3 s before they admit it, which is the whole wait of a sole voter. The control kills the former
process, so that its address refuses connections.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def list_replicas(node):
    return call_checked(node.url, "GET", "/_cat/shards/listings?format=json")


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        call_checked(
            nodes[0].url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1, "number_of_replicas": 0}},
        )
        call_checked(nodes[0].url, "PUT", "/listings/_doc/initial", {"price": 0})
        owner = next(node for node in nodes if node.name == list_replicas(nodes[0])[0]["node"])
        peers = [node for node in nodes if node is not owner]
        restored = deployment.add_node(owner.name, 3, {**owner.seeds, owner.name: 3}, "restored")
        owner.stop()
        shutil.copytree(owner.data_directory, restored.data_directory)
        owner.start()
        wait_for_green(nodes)
        call_checked(peers[0].url, "PUT", "/listings/_settings", {"number_of_replicas": 2})
        wait_until(
            lambda: [row["state"] for row in list_replicas(peers[0])] == ["STARTED"] * 3,
            90,
            "three replicas",
        )
        wait_for_green(nodes)
        call_checked(peers[0].url, "PUT", "/listings/_doc/saved", {"price": 1})

        owner.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
        restored.start().wait_for_port()
        later_ids = [f"L{number}" for number in range(10)]
        with ThreadPoolExecutor(len(later_ids)) as executor:
            writes = {
                document_id: executor.submit(
                    call_api, restored.url, "PUT", f"/listings/_doc/{document_id}", {"price": 2}
                )
                for document_id in later_ids
            }
            get_status = call_api(restored.url, "GET", "/listings/_doc/saved")[0]
        saved_ids = [
            document_id for document_id, write in writes.items() if write.result()[0] < 300
        ]
        time.sleep(15)
        missing_count = sum(
            call_api(peers[0].url, "GET", f"/listings/_doc/{document_id}")[0] == 404
            for document_id in saved_ids
        )
        summary = (
            f"at the restored {owner.name}, a get of a saved document gives {get_status}; "
            f"{missing_count} of "
            f"{len(saved_ids)} acknowledged writes are missing; health is "
            f"{get_health(peers[0])['status']}; "
            f"the node runs: {restored.is_running()}"
        )
        if get_status == 404 or missing_count:
            return summary
        print(summary)


run_reproduction(main)
