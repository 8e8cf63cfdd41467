"""cache-7 (S44): maintained results of searches with long lists of terms take a quarter of the
heap, although the result cache may take 1/16, and its metric reports that much.

The index has the default cache settings. jcmd of the node's JDK measures the live heap before and
after the searches. --control sends the same lists to a field of type long.
"""

import json
import random
import subprocess
import time
from pathlib import Path

from search_support import create_index, index_documents

from cluster import CONTROL, Cluster, read_metric, run_reproduction, send_checked

INDEX = "listings"
SELLERS_PER_SEARCH = 900
SEARCHES_PER_REQUEST = 50
REQUEST_COUNT = 40
MIB = 1 << 20


def measure_live_heap_bytes(node):
    jcmd = Path(node["command"][0]).with_name("jcmd")
    histogram = subprocess.run(
        [jcmd, str(node["pid"]), "GC.class_histogram"], capture_output=True, text=True, check=True
    )
    return int(histogram.stdout.split()[-1])


def create_multi_search():
    lines = []
    for _ in range(SEARCHES_PER_REQUEST):
        sellers = random.sample(range(10**6, 10**7), SELLERS_PER_SEARCH)
        lines += [{}, {"query": {"terms": {"seller": sellers}}, "sort": ["price"]}]
    return "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines).encode()


def main():
    random.seed(1)
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        seller_type = "long" if CONTROL else "keyword"
        create_index(url, INDEX, {"seller": {"type": seller_type}, "price": {"type": "long"}})
        index_documents(url, INDEX, {n: {"seller": 10**6 + n, "price": n} for n in range(200)})
        initial_bytes = measure_live_heap_bytes(node)
        for number in range(REQUEST_COUNT):
            body = create_multi_search()
            send_checked(url, "POST", f"/{INDEX}/_msearch", body)
            # Maintenance starts once searches miss repeatedly.
            time.sleep(2 if number < 3 else 0)
            send_checked(url, "POST", f"/{INDEX}/_msearch", body)
        added_bytes = measure_live_heap_bytes(node) - initial_bytes
        heap_bytes = read_metric(url, 'jvm_memory_max_bytes{area="heap"}')
        entry_count = read_metric(url, "cedarline_search_cache_maintained_entries")
        reported_bytes = read_metric(url, "cedarline_search_cache_bytes")
        summary = (
            f"{entry_count:.0f} maintained results take {added_bytes / MIB:.0f} MiB of a heap of"
            f" {heap_bytes / MIB:.0f} MiB; the metric reports {reported_bytes / MIB:.0f} MiB"
        )
        print(summary)
        if added_bytes > 2 * heap_bytes / 16:
            return summary


run_reproduction(main)
