"""O7, W13: a date that 0.1.0 accepted is not indexed after the upgrade, and blocks its document.

`YYYY` is now read as `yyyy`, which has no year 0. The document loses the field in searches, an
update of another field gets a 400, and a rollover without changes fails. OLD_CEDARLINE is the
launcher of 0.1.0. The control stores 0001-01-01.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

DEFINITION = {
    "settings": {"number_of_replicas": 0},
    "mappings": {"properties": {"sold_at": {"type": "date", "format": "YYYY-MM-dd"}}},
}


def exercise_index(url: str) -> dict[str, object]:
    query = {"query": {"exists": {"field": "sold_at"}}}
    rollover_path = "/listings/_rollover?wait_for_completion=true"
    return {
        "matches": call_checked(url, "POST", "/listings/_count", query)["count"],
        "update": call_api(url, "POST", "/listings/_update/L1", {"doc": {"price": 2}})[0],
        "rollover error": call_checked(url, "POST", rollover_path, {}).get("error"),
    }


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        call_checked(node.url, "PUT", "/listings", DEFINITION)
        source = {"sold_at": "0001-01-01" if CONTROL else "0000-01-01", "price": 1}
        call_checked(node.url, "PUT", "/listings/_doc/L1?refresh=true", source)
        expected = exercise_index(node.url)
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        if (actual := exercise_index(node.url)) != expected:
            return f"before the upgrade: {expected}; after it: {actual}"
    return None


run_reproduction(main)
