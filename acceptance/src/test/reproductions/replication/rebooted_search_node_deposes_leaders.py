"""A node with only the role `search` delays no write (R18).

Three data nodes hold the voters of four shards, and the search nodes s0 and s1 each hold a search
replica of all. While s1 is down, s0 reboots. Its replicas adopt the next term, so every shard's
leader steps down, and writes wait for an election. --control restarts s0 without a reboot.
"""

import itertools
import threading
import time

from history_support import try_request
from operations_support import Deployment, call_checked, wait_for_green
from placement_support import delete_marker, start_cluster, sum_metric

from cluster import CONTROL, run_reproduction

SHARD_COUNT = 4
TERMS = "cedarline_leader_terms_total"


def main():
    options_by_name = {f"n{number}": ["--roles", "cluster_manager,data"] for number in range(3)}
    options_by_name.update({name: ["--roles", "search"] for name in ("s0", "s1")})
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name)
        url, data_nodes = nodes["n0"].url, list(nodes.values())[:3]
        settings = {"number_of_shards": SHARD_COUNT, "number_of_search_replicas": 2}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/listings/_doc/L0", {"price": 0})
        wait_for_green(list(nodes.values()))
        stopping, latencies = threading.Event(), []

        def write_documents():
            for number in itertools.takewhile(lambda _: not stopping.wait(0.01), itertools.count()):
                start = time.monotonic()
                try_request(url, "PUT", f"/listings/_doc/L{number % 50}", {"price": number})
                latencies.append(time.monotonic() - start)

        threading.Thread(target=write_documents, daemon=True).start()
        nodes["s1"].kill()
        nodes["s0"].kill()
        if not CONTROL:
            delete_marker(nodes["s0"])
        latencies.clear()
        term_count = sum_metric(data_nodes, TERMS)
        time.sleep(6)
        if sum_metric(data_nodes, TERMS) != term_count:
            raise RuntimeError("leaders changed before the start of s0")
        print(f"before the start of s0, the slowest write took {max(latencies) * 1000:.0f} ms")
        latencies.clear()
        nodes["s0"].start().wait_for_port()
        time.sleep(8)
        stopping.set()
        election_count = int(sum_metric(data_nodes, TERMS) - term_count)
        result = (
            f"the start of s0 caused {election_count} elections in {SHARD_COUNT} shards,"
            f" and the slowest write took {max(latencies) * 1000:.0f} ms"
        )
        print(result)
        return result if election_count >= SHARD_COUNT else None


run_reproduction(main)
