"""core-24 (W1, W5): after an alias switch, a new write through the alias gets a 2xx but is not
applied, if its key was just used in a direct write to the former index.

--control uses another key for each index. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from history_support import create_uuid7, read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def write_price(url: str, names: list[str], price: int) -> list[int]:
    """Writes one edit to each of names, and returns the statuses."""
    key, statuses = create_uuid7(), []
    for name in names:
        headers = {"Idempotency-Key": create_uuid7() if CONTROL else key}
        statuses.append(send_request(url, "PUT", f"/{name}/_doc/L1", {"price": price}, headers)[0])
    return statuses


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2")
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        if (statuses := write_price(url, ["listings-2", "listings"], 100)) != [201, 201]:
            raise RuntimeError(f"the edit before the switch has statuses {statuses}")
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        send_checked(url, "POST", "/_aliases", {"actions": actions})
        status = write_price(url, ["listings-1", "listings"], 80)[1]
        price = send_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        event_count = len(read_feed(url, "pricing")[0])
        if status < 300 and (price, event_count) != (80, 2):
            return (
                f"the write of price 80 through the alias has status {status}, but a get returns"
                f" {price}, and the feed has {event_count} of 2 events"
            )
        return None


if __name__ == "__main__":
    run_reproduction(main)
