"""C3: load sends every retry to the same isolated node, and gives up, although its other URL is
healthy.

Each of the eight concurrent bulks advances one shared node index, so with two URLs they all return
to the first. The node is cut off from the others after the first batch. --retry-timeout is 25s.
--control uses --concurrency 1.
"""

import collections
import time

from clients_support import start_http_proxy, start_load

from cluster import BASE_PORT, CONTROL, Cluster, Network, run_reproduction, send_checked


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network, bulk_counts = Network(cluster), collections.Counter()
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_shards": 2}})
        file = cluster.directory / "listings.ndjson"
        file.write_text("".join(f'{{"_id":"L{i}","price":{i}}}\n' for i in range(24000)))

        def create_listener(node_index):
            def count_bulk(_, path):
                if path.startswith("/_bulk"):
                    bulk_counts[node_index] += 1
                    if bulk_counts.total() == 8:
                        network.isolate_nodes([0], Network.BUFFERING)

            return count_bulk

        urls = [
            start_http_proxy(BASE_PORT + 90 + index, cluster.urls[index], create_listener(index))
            for index in (0, 1)
        ]
        start_time = time.monotonic()
        load = start_load(
            cluster,
            ",".join(urls),
            file,
            "listings",
            "--retry-timeout",
            "25s",
            *(["--concurrency", "1"] if CONTROL else []),
        )
        output = load.communicate(timeout=300)[0]
        send_checked(cluster.urls[1], "PUT", "/listings/_doc/probe", {"price": 1})
        summary = (
            f"exit code {load.returncode} after {time.monotonic() - start_time:.0f} s; bulks "
            "after the cut: "
            f"{bulk_counts[0] - 8} to the isolated node, {bulk_counts[1]} to the healthy one"
        )
        print(output[-300:], summary)
        return summary if load.returncode else None


run_reproduction(main)
