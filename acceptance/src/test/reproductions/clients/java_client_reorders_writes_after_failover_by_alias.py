"""C1, W9: writeBulk puts a document's first write on top of its second, with a single alias.

The bulk writes L42 through the alias, whose index is down, and then to listings-2. The operator
moves the alias to listings-2 while the client retries. --control moves it before the bulk.
"""

import concurrent.futures

from clients_support import SUPPORT_DIRECTORY, read_feed, run_java_source
from connectors_support import create_index, get_source
from placement_support import holds_within

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until


def main():
    with (
        Cluster(3, memory="2400mb", cores=3) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        url = cluster.urls[0]
        for index in ("listings-1", "listings-2"):
            create_index(url, index, {"step": {"type": "long"}})
        send_checked(url, "PUT", "/listings-1/_alias/listings")
        rows = send_checked(url, "GET", "/_cat/shards?format=json")
        nodes = {
            row["index"]: next(node for node in cluster.nodes if node["name"] == row["node"])
            for row in rows
        }
        if nodes["listings-1"] is nodes["listings-2"]:
            raise RuntimeError("both indices are on one node")
        url = nodes["listings-2"]["url"]
        cluster.kill(nodes["listings-1"])
        wait_until(
            lambda: send_request(url, "PUT", "/listings-2/_alias/probe")[0] == 200, 60, "leader"
        )
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        if CONTROL:
            send_checked(url, "POST", "/_aliases?timeout=10s", {"actions": actions})
        writer = executor.submit(
            run_java_source,
            *(SUPPORT_DIRECTORY / "WriteThroughAliasAndIndex.java", url, "listings", "listings-2"),
        )
        if not CONTROL:
            # A correct server holds the second write back, so its absence is no failure.
            holds_within(lambda: get_source(url, "listings-2", "L42"), 15)
            send_checked(url, "POST", "/_aliases?timeout=10s", {"actions": actions})
        cluster.restart(nodes["listings-1"])
        results = writer.result().split()
        steps = [event["after"]["step"] for event in read_feed(url, "listings-2")]
        summary = (
            f"results {results}; the feed has steps {steps}, and the document is"
            f" {get_source(url, 'listings-2', 'L42')}"
        )
        print(summary)
        return None if steps == [1, 2] and results == ["Saved", "Saved"] else summary


run_reproduction(main)
