"""limits-27 (L10): health stays green although half of all searches get 429, if they have no index
in their path. A success counts once for each of 12 indices, but a refusal counts once.

--control sends the same searches to /_all/_search.
"""

import time

from limits_support import start_upload, try_request
from operations_support import Deployment, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction

SEARCH_PATH = "/_all/_search" if CONTROL else "/_search"
SEARCH = {"query": {"ids": {"values": [f"listing-{number:012}" for number in range(8000)]}}}


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        for number in range(12):
            call_checked(node.url, "PUT", f"/month-{number}", {"settings": settings})
        wait_for_green([node])
        time.sleep(2)
        start_time = time.monotonic()
        statuses = [try_request(node.url, "POST", SEARCH_PATH, {})[0] for _ in range(30)]
        uploads = [start_upload(size) for size in [2_000_000] * 33 + [140_000] * 30]
        time.sleep(0.3)
        statuses += [try_request(node.url, "POST", SEARCH_PATH, SEARCH)[0] for _ in range(30)]
        for upload in uploads:
            upload.close()
        time.sleep(1)
        health = get_health(node)
        if time.monotonic() - start_time > 4:
            raise RuntimeError("the searches may have left health's window of 5 s")
        refusal_count = statuses.count(429)
        print(refusal_count, "refusals;", health["status"], health.get("problems"))
        if refusal_count < 20:
            raise RuntimeError(f"too few refusals: {statuses}")
        if health["status"] == "green":
            return f"health is green after {refusal_count} of {len(statuses)} searches got 429"
    return None


run_reproduction(main)
