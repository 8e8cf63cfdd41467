"""A start without the directory log/ deletes the document stores, also the last copy of a shard
(R6).

A single node is stopped, its directory log/ is moved aside, and it is started. With --control, only
log/manifest is moved aside, and the node refuses to start.
"""

import os
from pathlib import Path

from core_support import load_documents, stop_node, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked, wait_until

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        data_directory = Path(node["data_directory"])
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        load_documents(
            url, "listings", [(f"L{number}", {"price": number}) for number in range(1000)]
        )
        stop_node(node)
        if not list(data_directory.glob("stores/*/*.sst")):
            raise RuntimeError("the shutdown did not flush the store")
        (data_directory / ("log/manifest" if CONTROL else "log")).rename(
            cluster.directory / "moved"
        )
        cluster.restart(node)
        wait_until(
            lambda: not is_running(node) or try_request(url, "GET", "/")[0], 90, "end of the start"
        )
        if not list(data_directory.glob("stores/*/*.sst")):
            return (
                "the start deleted the only store of the shard; stores/ holds "
                f"{os.listdir(data_directory / 'stores')}"
            )
        return None


run_reproduction(main)
