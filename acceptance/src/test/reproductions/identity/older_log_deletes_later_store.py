"""core-10 (R6): a start with an older copy of log/ deletes the only store of a later index.

--control copies log/ after the index is written.
"""

import shutil
from pathlib import Path

from core_support import load_documents, stop_node, try_request
from history_support import FaultCluster

from cluster import CONTROL, is_running, run_reproduction, send_checked, wait_until

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        data_directory, log_copy = Path(node["data_directory"]), cluster.directory / "log-copy"
        stop_node(node)
        if not CONTROL:
            shutil.copytree(data_directory / "log", log_copy)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        load_documents(
            url, "listings", [(f"L{number}", {"price": number}) for number in range(1000)]
        )
        stop_node(node)
        if not list(data_directory.glob("stores/*/*.sst")):
            raise RuntimeError("the shutdown did not flush the store")
        if CONTROL:
            shutil.copytree(data_directory / "log", log_copy)
        shutil.rmtree(data_directory / "log")
        log_copy.rename(data_directory / "log")
        cluster.restart(node)
        wait_until(
            lambda: not is_running(node) or try_request(url, "GET", "/")[0], 90, "end of the start"
        )
        if not list(data_directory.rglob("*.sst")):
            return "the start deleted the only store of the shard"


run_reproduction(main)
