"""reports-5 (S75): SavedSearchAlerts bounds a percolate request by bytes, and not by JSON values.
Listings with 1,536 small integers as their embedding exceed the limit of 250,000 values for a
body. The program exits at every start, and adds no further alert.

--control gives the embeddings six decimals, so that fewer listings fit a request.
"""

import json
import random

from alerts_support import create_alert_indices, run_alerts
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node

DIMENSION = 1536
LISTING_COUNT = 220


def main() -> str | None:
    generator = random.Random(1)

    def create_listing() -> bytes:
        vector = [generator.randint(-127, 127) for _ in range(DIMENSION)]
        if CONTROL:
            vector = [round(component / 127, 6) for component in vector]
        source = {"title": "desk lamp", "price": 20, "embedding": vector}
        return json.dumps(source, separators=(",", ":")).encode()

    with start_single_node() as cluster:
        url = cluster.urls[0]
        embedding = {"type": "knn_vector", "dimension": DIMENSION}
        create_alert_indices(url, {"embedding": embedding}, knn=True)
        sources = {f"L{number}": create_listing() for number in range(LISTING_COUNT)}
        index_documents(url, "listings", sources)
        rows, exit_output = run_alerts(cluster)
        if exit_output is not None:
            rows, exit_output = run_alerts(cluster)
        if exit_output is not None:
            return (
                f"two starts exited with {len(rows)} of {LISTING_COUNT} alerts:"
                f" {exit_output.splitlines()[0][:300]}"
            )
        if len(rows) != LISTING_COUNT:
            return f"alerts has {len(rows)} rows, expected {LISTING_COUNT}"
        return None


run_reproduction(main)
