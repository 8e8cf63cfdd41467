"""W22: a `_delete_by_query` that waited in a paused node deletes documents written after it.

The client sends the request to a paused node, times out, and closes the connection. It repeats the
request on another node, which completes it. The seller then creates a listing. When the paused node
resumes, it starts the abandoned request, which deletes that listing. An administrative change does
not start once its client has closed its side.
--control sends no request to the paused node.
"""

import contextlib
import os
import signal
import time

from writes_support import index_documents, read_events

from cluster import (
    CONTROL,
    Cluster,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
    wait_until,
)

PATH = "/listings/_delete_by_query"
BODY = {"query": {"term": {"seller_id": 42}}}


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3) as cluster:
        leader_index = find_metadata_leader_index(cluster)
        url = cluster.urls[leader_index]
        paused_node = cluster.nodes[(leader_index + 1) % 3]
        send_checked(url, "PUT", "/listings")
        index_documents(url, "listings", {f"L{number}": {"seller_id": 42} for number in range(10)})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        cluster.wait_for_green()
        os.kill(paused_node["pid"], signal.SIGSTOP)
        try:
            if not CONTROL:
                with contextlib.suppress(TimeoutError):
                    send_request(paused_node["url"], "POST", PATH, BODY, timeout=5)
            wait_until(
                lambda: send_request(url, "POST", PATH, BODY)[0] == 200, 60, "repeated request"
            )
            time.sleep(6)
            send_checked(url, "PUT", "/listings/_doc/new", {"seller_id": 42})
        finally:
            os.kill(paused_node["pid"], signal.SIGCONT)
        cluster.wait_for_green()
        time.sleep(10)
        if send_request(url, "GET", "/listings/_doc/new")[0] == 200:
            return None
        operations = [event["op"] for event in read_events(url, "audit") if event["id"] == "new"]
        return (
            "a listing that was created over 6 s after the client closed its connection "
            f"is deleted; its events are {operations}"
        )


run_reproduction(main)
