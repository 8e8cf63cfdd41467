"""core-22 (B2, H11): after an alias's index is deleted and an index takes the alias's name, the
retry of a saved write with a UUIDv7 key is applied again, over a later write.

--control gives the name to an alias again. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys
import time

from history_support import create_uuid7

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster:
        url, path = cluster.urls[0], "/listings/_doc/L1"
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write = url, "PUT", path, {"price": 100}, {"Idempotency-Key": create_uuid7()}
        if (status := send_request(*write)[0]) != 201:
            raise RuntimeError(f"the first write has status {status}")
        time.sleep(1)
        send_checked(url, "DELETE", "/listings-1/_alias/listings")
        if CONTROL:
            send_checked(url, "PUT", "/listings-2", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", path, {"price": 80})
        send_checked(url, "DELETE", "/listings-1")
        status = send_request(*write)[0]
        price = send_checked(url, "GET", path)["_source"]["price"]
        if (status, price) != (422, 80):
            return f"the retry has status {status} instead of 422, and the price is {price}, not 80"
        return None


if __name__ == "__main__":
    run_reproduction(main)
