"""clients-56 (F8): below feature level 2, a cursor from a first read that missed a shard skips
events when it is used again after a later commit.

The cursor is issued by 0.2.0, and used after the upgrade. --control upgrades first.
"""

import os

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    upgrade_by_full_stop,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["PREVIOUS_CEDARLINE"])
        url, settings = nodes[0].url, {"number_of_shards": 3, "number_of_replicas": 0}
        if CONTROL:
            upgrade_by_full_stop(nodes)
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        nodes[2].kill()
        cursor = call_checked(url, "POST", "/_feed/audit/_read", {})["cursor"]
        wait_for_green([*nodes[:2], nodes[2].start()])
        write_documents(url, "listings", [(f"L{number}", {}) for number in range(30)])
        read_feed(url, "audit", cursor, commits=True)
        if not CONTROL:
            upgrade_by_full_stop(nodes)
            response = call_api(url, "POST", "/_feed/audit/_read", {"cursor": cursor})[1]
            if "unverified_cursor_exception" in str(response):
                return None
        if (event_count := len(read_feed(url, "audit", cursor)[0])) != 30:
            return f"after a later commit, the cursor got {event_count} of 30 events"
    return None


run_reproduction(main)
