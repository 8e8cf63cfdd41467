"""Counts the 429s of an index's first searches (journal/bugs/search-21-first-searches.md).

Run it like a reproduction, with acceptance/src/test/reproductions/support in PYTHONPATH.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from operations_support import write_documents
from paced_load_support import DOCUMENT_COUNT, Load, generate_listing

from cluster import Cluster, run_reproduction, send_checked

PHASE_COUNT, PHASE_SECONDS = 6, 10
# Each measurement has 16 clients.
MEASUREMENT_COUNT = 4


def main():
    with Cluster(3, memory="6gb", cores=4) as cluster, ThreadPoolExecutor() as pool:
        url = cluster.urls[0]
        mappings = {"properties": {"title": {"type": "text"}, "seller": {"type": "keyword"}}}
        definition = {"settings": {"number_of_shards": 6}, "mappings": mappings}
        send_checked(url, "PUT", "/listings", definition)
        write_documents(url, "listings", ((n, generate_listing()) for n in range(DOCUMENT_COUNT)))
        send_checked(url, "POST", "/listings/_refresh")
        load = Load(cluster.urls)
        for phase in range(PHASE_COUNT):
            load.samples = []
            list(pool.map(load.measure_saturation, [PHASE_SECONDS] * MEASUREMENT_COUNT))
            statuses = Counter(str(status)[:3] for _, status, _ in load.samples)
            print(f"from {phase * PHASE_SECONDS} s: {dict(statuses)}")


run_reproduction(main)
