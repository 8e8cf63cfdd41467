"""core-29 (B2, W3, H11): once another alias has left an index, a keyed retry through its write
alias writes again after the switch, if the key first reached the index under another name.

The client writes each edit to the index and through the alias, under one key, as in core-24. Only
the write through the alias is repeated, unchanged. --control moves both aliases in one request.
--previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from history_support import create_uuid7, is_ambiguous, read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def move_aliases(url: str, aliases: list[str]) -> None:
    actions = [
        {action: {"index": index, "alias": alias}}
        for alias in aliases
        for action, index in (("remove", "listings-1"), ("add", "listings-2"))
    ]
    send_checked(url, "POST", "/_aliases", {"actions": actions})


def write_price(url: str, name: str, price: int, key: str) -> tuple[int, dict]:
    return send_request(url, "PUT", f"/{name}/_doc/L1", {"price": price}, {"Idempotency-Key": key})


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster:
        url, key = cluster.urls[0], create_uuid7()
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}, "listings-read": {}}})
        send_checked(url, "PUT", "/listings-2")
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        if not CONTROL:
            move_aliases(url, ["listings-read"])
        write_price(url, "listings-1", 100, key)
        original = write_price(url, "listings", 100, key)
        if original[0] != 201:
            raise RuntimeError(f"the write through the alias has status {original[0]}")
        move_aliases(url, ["listings", "listings-read"] if CONTROL else ["listings"])
        write_price(url, "listings", 80, create_uuid7())
        retry = write_price(url, "listings", 100, key)
        price = send_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        event_count = len(read_feed(url, "pricing")[0])
        if not is_ambiguous(retry) or (price, event_count) != (80, 1):
            return (
                f"the retry got {retry[0]} from [{retry[1].get('_index')}] instead of a 422;"
                f" the price is {price} instead of 80, and the feed has"
                f" {event_count} events instead of 1"
            )
        return None


if __name__ == "__main__":
    run_reproduction(main)
