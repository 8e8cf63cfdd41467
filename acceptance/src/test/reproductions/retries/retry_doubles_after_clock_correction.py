"""retries-14 (H11, W3, B2): a retry through an alias writes again if the clock was corrected
between another alias's switch and its own.

The clock of a sole node is 60 s ahead while a read alias moves to a trial index. One key goes to v1
and then through the write alias. The read alias returns, the trial index is deleted, the clock is
corrected, and the write alias moves. --control leaves the clock ahead. Needs FAKETIME_LIBRARY.
"""

import time

from history_support import FaultCluster, create_uuid7, is_ambiguous

from cluster import CONTROL, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def move_alias(url: str, alias: str, source: str, target: str) -> None:
    actions = [
        {"remove": {"index": source, "alias": alias}},
        {"add": {"index": target, "alias": alias}},
    ]
    send_checked(url, "POST", "/_aliases", {"actions": actions})


def main() -> str | None:
    with FaultCluster(1, uses_faketime=True) as cluster:
        [node], [url] = cluster.nodes, cluster.urls
        cluster.kill(node)
        cluster.set_clock_offset(node, 60)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/v1", {"aliases": {"listings": {}, "listings-read": {}}})
        for name in ("trial", "v2"):
            send_checked(url, "PUT", f"/{name}")
        move_alias(url, "listings-read", "v1", "trial")
        headers = {"Idempotency-Key": create_uuid7()}
        send_request(url, "PUT", "/v1/_doc/L1", {"price": 1}, headers)
        original = send_request(url, "PUT", "/listings/_doc/L1", {"price": 1}, headers)
        move_alias(url, "listings-read", "trial", "v1")
        send_checked(url, "DELETE", "/trial")
        if not CONTROL:
            cluster.set_clock_offset(node, 0)
        time.sleep(4)
        move_alias(url, "listings", "v1", "v2")
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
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
