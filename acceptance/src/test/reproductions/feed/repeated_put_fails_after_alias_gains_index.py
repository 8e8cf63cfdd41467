"""core-27 (F1): the repeated PUT of a running consumer gets a 400 once its alias has a second
index.

--control adds no second index. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {"is_write_index": True}}})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        send_checked(url, "PUT", "/archive", {} if CONTROL else {"aliases": {"listings": {}}})
        status = send_request(url, "PUT", "/_feed/pricing", {"index": "listings"})[0]
        state = send_checked(url, "GET", "/_feed/pricing")["state"]
        return None if status == 200 else f"the repeated PUT of a {state} consumer gets {status}"


if __name__ == "__main__":
    run_reproduction(main)
