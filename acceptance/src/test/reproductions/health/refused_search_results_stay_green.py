"""limits-29 (L9, L10): health stays green although every search of one index gets 429, while
uploads hold between 1/2 and 3/4 of the request memory.

--control fills 3/4, so that the searches are refused at their body.
"""

import time

from limits_support import start_upload, try_request
from operations_support import Deployment, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction

SEARCH_PATH = "/month-0/_search"
SEARCH = {"query": {"ids": {"values": [f"listing-{number:012}" for number in range(8000)]}}}


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        for number in range(1):
            call_checked(node.url, "PUT", f"/month-{number}", {"settings": settings})
        wait_for_green([node])
        time.sleep(2)
        start_time = time.monotonic()
        sizes = [2_000_000] * 33 + [140_000] * 30 if CONTROL else [2_000_000] * 25
        uploads = [start_upload(size) for size in sizes]
        time.sleep(0.3)
        statuses = [try_request(node.url, "POST", SEARCH_PATH, SEARCH)[0] for _ in range(30)]
        print(str(try_request(node.url, "POST", SEARCH_PATH, SEARCH))[:200])
        print("without a query:", try_request(node.url, "POST", SEARCH_PATH, {})[0])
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
