"""W22, W23: an `_update_by_query` with a new key ends half done with 422
idempotency_key_ambiguous_exception if it covers an index whose name was an alias of another of its
indices, and both have a matching id.

The task's write to `listings` finds the outcome of its own write to `catalog-1`. The error advises
a new key, which changes `catalog-1` again and fails in the same way. --control never gives
`catalog-1` the alias. EXECUTABLE selects another release.
"""

import os

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True
INDEX_NAMES = ["catalog-1", "listings"]


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(1, memory="1gb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/catalog-1/_doc/L1", {"price": 100})
        if not CONTROL:
            send_checked(url, "PUT", "/catalog-1/_alias/listings")
            send_checked(url, "DELETE", "/catalog-1/_alias/listings")
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 100})
        errors = []
        for key in ("raise-1", "raise-2"):
            status, response = send_request(
                url,
                "POST",
                f"/{','.join(INDEX_NAMES)}/_update_by_query",
                {"script": "ctx._source.price += 10"},
                {"Idempotency-Key": key},
            )
            print(key, status, response)
            errors += [failure["cause"]["type"] for failure in response["failures"]]
        prices = {
            name: send_checked(url, "GET", f"/{name}/_source/L1")["price"] for name in INDEX_NAMES
        }
        if errors or set(prices.values()) != {120}:
            return f"two tasks with new keys failed with {errors}, and left the prices {prices}"
        return None


run_reproduction(main)
