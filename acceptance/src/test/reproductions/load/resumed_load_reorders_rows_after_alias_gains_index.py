"""clients-242, C8: a resumed load sends the rows with their own keys before the other rows of its
batch, so an earlier row of an id overwrites a later one. It exits with 0.

The load through an alias is killed before its first bulk. The alias then gains a read-only member,
but keeps its write index, and the load is resumed in that index. --control adds no member.
"""

import json

from clients_support import read_feed, start_http_proxy
from connectors_support import (
    PROXY_PORT,
    create_index,
    finish_command,
    get_source,
    run_load,
    start_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True

LINES = [
    {"index": {"_id": "L1"}},
    {"price": 100},
    {"index": {"_id": "L1", "idempotency_key": "edit-1"}},
    {"price": 80},
    {"index": {"_id": "L2"}},
    {"price": 100},
    {"delete": {"_id": "L2", "idempotency_key": "edit-2"}},
]


def add_alias_member(url, index, is_write_index):
    action = {"index": index, "alias": "listings", "is_write_index": is_write_index}
    send_checked(url, "POST", "/_aliases", {"actions": [{"add": action}]})


def main():
    def kill_load(method, path):
        if method == "POST" and path.startswith("/_loads/") and path.count("/") == 3:
            process.kill()
            return False

    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings-1", {"price": {"type": "long"}})
        create_index(url, "listings-archive")
        add_alias_member(url, "listings-1", True)
        text = "".join(f"{json.dumps(line)}\n" for line in LINES)
        file = write_file(cluster, "edits.ndjson", text)
        process = start_load(
            cluster, file, "listings", url=start_http_proxy(PROXY_PORT, url, kill_load)
        )
        if finish_command(process)[0] != -9:
            raise RuntimeError("the load was not killed")
        if not CONTROL:
            add_alias_member(url, "listings-archive", False)
        exit_code, _ = run_load(cluster, file, "listings-1")
        sources = [get_source(url, "listings-1", document_id) for document_id in ("L1", "L2")]
        events = [(event["id"], event["after"]) for event in read_feed(url, "listings-1")]
        summary = f"exit code {exit_code}; L1 and L2 are {sources}; the events are {events}"
        print(summary)
        return summary if sources != [{"price": 80}, None] else None


run_reproduction(main)
