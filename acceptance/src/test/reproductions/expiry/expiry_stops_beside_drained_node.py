"""H8, L10: after a shrink to one node, expiry stops until the drained node is removed.

`node drain` says that the node can be stopped. At feature level 2, a shard with one voter still
asks that node for its clock, and needs both answers. Health is green and lists no problem. The
control also runs `node remove`.
"""

import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    get_health,
    run_checked,
)

from cluster import CONTROL, run_reproduction, wait_until

DEFINITION = {
    "settings": {"number_of_replicas": 0, "expiry.field": "ends_at", "expiry.interval": "1s"},
    "mappings": {"properties": {"ends_at": {"type": "date"}}},
}


def await_expiry(url: str, document_id: str) -> None:
    path = f"/listings/_doc/{document_id}"
    call_checked(url, "PUT", path, {"ends_at": "2000-01-01"})
    wait_until(lambda: call_api(url, "GET", path)[0] == 404, 20, "expiry")


def main() -> str | None:
    with Deployment() as deployment:
        remaining, drained = deployment.form_cluster(2)
        url = remaining.url
        call_checked(url, "PUT", "/listings", DEFINITION)
        await_expiry(url, "L1")
        print(run_checked("node", "drain", drained.name, "--url", url))
        drained.stop()
        time.sleep(4)
        if CONTROL:
            wait_until(lambda: call_api(url, "DELETE", "/_nodes/n1")[0] == 200, 20, "node removal")
        try:
            await_expiry(url, "L2")
        except TimeoutError:
            health = get_health(remaining)
            return (
                "a document that expired in 2000 exists after 20 expiry intervals; health is "
                f"{health['status']} with the problems {health.get('problems')}"
            )
    return None


run_reproduction(main)
