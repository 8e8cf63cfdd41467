"""core-33 (H11, W3, B2): a retry through an alias writes again after a rollback and a second
switch.

The alias moves from v1 to v2. A client sends one key to v1 and then through the alias, and between
these requests the alias returns to v1. After a later edit, the alias moves to v2 again, and the
client retries. --control omits the first switch. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from history_support import create_uuid7, is_ambiguous

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def move_alias(url: str, source: str, target: str) -> None:
    actions = [
        {"remove": {"index": source, "alias": "listings"}},
        {"add": {"index": target, "alias": "listings"}},
    ]
    send_checked(url, "POST", "/_aliases", {"actions": actions})


def main() -> str | None:
    with Cluster(1, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/v1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/v2")
        headers = {"Idempotency-Key": create_uuid7()}
        if not CONTROL:
            move_alias(url, "v1", "v2")
        send_request(url, "PUT", "/v1/_doc/L1", {"price": 1}, headers)
        if not CONTROL:
            move_alias(url, "v2", "v1")
        original = send_request(url, "PUT", "/listings/_doc/L1", {"price": 1}, headers)
        for index in ("v1", "v2"):
            send_checked(url, "PUT", f"/{index}/_doc/L1", {"price": 2})
        move_alias(url, "v1", "v2")
        retry = send_request(url, "PUT", "/listings/_doc/L1", {"price": 1}, headers)
        source = send_checked(url, "GET", "/listings/_doc/L1")["_source"]
        if not is_ambiguous(retry) or source != {"price": 2}:
            return (
                f"the write got {original[0]} from {original[1].get('_index')}, its retry"
                f" {retry[0]} from {retry[1].get('_index')}; the document is {source}"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
