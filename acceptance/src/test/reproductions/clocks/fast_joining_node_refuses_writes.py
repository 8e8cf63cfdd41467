"""core-323 (W27): a node whose clock is two days ahead joins a sole node with a right clock and an
index. It keeps its own time, so the shards that it leads refuse new UUIDv7 keys as expired.

--control gives the joining node a right clock.
"""

import collections
import os
import time
import uuid

from clock_support import DAY_SECONDS, add_node, create_listings, form_cluster, start_nodes
from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

WRITE_COUNT = 60


def generate_key():
    random_bits = int.from_bytes(os.urandom(7))
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random_bits))


def main():
    with Deployment() as deployment:
        first_node = form_cluster(deployment, [0])[0]
        url = first_node.url
        create_listings(url, {})
        time.sleep(2)
        offset_seconds = 0 if CONTROL else 2 * DAY_SECONDS
        start_nodes([add_node(deployment, 1, first_node.seeds, offset_seconds)])
        time.sleep(6)
        settings = {"number_of_shards": 6, "number_of_replicas": 0}
        call_checked(url, "PUT", "/offers", {"settings": settings})
        outcomes = collections.Counter()
        for number in range(WRITE_COUNT):
            headers = {"Idempotency-Key": generate_key()}
            _, response = call_api(url, "PUT", f"/offers/_doc/A{number}", {"price": 1}, headers)
            outcomes[response.get("result") or response["error"]["type"]] += 1
        if outcomes["created"] < WRITE_COUNT:
            return f"writes with new keys are refused: {dict(sorted(outcomes.items()))}"
        return None


run_reproduction(main)
