"""core-241 (H8): three of six nodes die, one at a time, and their replicas are rebuilt. After a
rolling restart of the others nothing expires, and health does not name expiry.

--control also removes the dead nodes. RELEASE names the variable of another executable.
"""

import os
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    get_health,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until

EXECUTABLE = os.environ[os.environ["RELEASE"]] if "RELEASE" in os.environ else CURRENT_EXECUTABLE
OPTIONS = ["--dead-node-timeout", "3s", "--outage-timeout", "0s"]
DEFINITION = {
    "settings": {"number_of_shards": 2, "expiry.field": "ends_at", "expiry.interval": "1s"},
    "mappings": {"properties": {"ends_at": {"type": "date"}}},
}
IDS = [f"L{number}" for number in range(20)]


def wait_for_replicas(url, nodes):
    def has_replicas():
        status, rows = call_api(url, "GET", "/_cat/shards?format=json")
        names = {node.name for node in nodes}
        return (
            status == 200
            and len(rows) == 6
            and all(row["node"] in names and row["state"] == "STARTED" for row in rows)
        )

    wait_until(has_replicas, 60, "six started replicas")


def count_documents(url):
    documents = call_checked(url, "POST", "/listings/_mget", {"ids": IDS})["docs"]
    return sum(document.get("found") is True for document in documents)


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(6, options=OPTIONS, executable=EXECUTABLE)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", DEFINITION)
        while len(nodes) > 3:
            wait_for_replicas(url, nodes)
            dead_node = nodes.pop()
            dead_node.kill()
            wait_for_replicas(url, nodes)
            if CONTROL:
                path = f"/_nodes/{dead_node.name}"
                wait_until(lambda path=path: call_api(url, "DELETE", path)[0] == 200, 30, "removal")
        for node in nodes:
            node.stop()
            node.start().wait_for_port()
            wait_for_replicas(url, nodes)
        write_documents(url, "listings", ((each, {"ends_at": "2000-01-01"}) for each in IDS))
        deadline = time.monotonic() + 20
        while (document_count := count_documents(url)) and time.monotonic() < deadline:
            time.sleep(1)
        query = {"query": {"range": {"ends_at": {"lt": "now-100y"}}}}
        status = call_api(url, "POST", "/listings/_delete_by_query", query)[0]
        health = get_health(nodes[0])
        summary = (
            f"{document_count} of {len(IDS)} documents that expired in 2000 exist; a delete by "
            f"query with now gets {status}; health is {health['status']} with the problems "
            f"{health.get('problems')}"
        )
        print(summary)
        return summary if document_count else None


run_reproduction(main)
