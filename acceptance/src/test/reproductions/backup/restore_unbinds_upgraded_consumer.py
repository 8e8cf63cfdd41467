"""H10, O6: a consumer that 0.1.0 created through an alias loses that alias in a restore.

After the upgrade, moving the alias gets a 409. After a backup and restore at feature level 2, it
gets a 200, and the consumer is `running` without the later writes. OLD_CEDARLINE is the launcher of
0.1.0. In the control, this build creates the consumer.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

SETTINGS = {"number_of_replicas": 0}
MOVE = {
    "actions": [
        {"remove": {"index": "listings-1", "alias": "listings"}},
        {"add": {"index": "listings-2", "alias": "listings"}},
    ]
}


def main(uses_first_level_backup=False) -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        url = node.url
        call_checked(url, "PUT", "/listings-1", {"settings": SETTINGS, "aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-2", {"settings": SETTINGS})
        if not CONTROL:
            call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        backup_directory = deployment.directory / "backup"
        backup = "backup", backup_directory, "--url", url, "--index", "listings-1"
        if uses_first_level_backup:
            run_checked(*backup, executable=node.executable)
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        if CONTROL:
            call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        if (status := call_api(url, "POST", "/_aliases", MOVE)[0]) != 409:
            raise RuntimeError(f"the move before the restore got {status}, expected 409")

        if not uses_first_level_backup:
            run_checked(*backup)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings-1")
        run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/pricing/_resume")

        if (status := call_api(url, "POST", "/_aliases", MOVE)[0]) != 409:
            call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
            consumer = call_checked(url, "GET", "/_feed/pricing")
            return (
                f"the move of the alias got {status}; the consumer is {consumer['state']} with a "
                f"lag of {consumer['lag_events']}, and has {len(read_feed(url, 'pricing')[0])} of "
                "1 later writes"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
