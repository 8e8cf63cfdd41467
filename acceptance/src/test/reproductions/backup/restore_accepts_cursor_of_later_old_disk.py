"""operations-33 (F8): after a backup, the source starts from an older disk, and a consumer reads
past the backup's end. A restore accepts that cursor, which skips events.

--control restarts the node on its current disk.
"""

import shutil

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        url, old_disk = node.url, deployment.directory / "old-disk"
        call_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        node.stop()
        shutil.copytree(node.data_directory, old_disk)
        wait_for_green([node.start()])
        write_documents(url, "listings", [(f"A{number}", {}) for number in range(10)])
        run_checked("backup", deployment.directory / "backup", "--url", url)
        node.stop()
        if not CONTROL:
            shutil.rmtree(node.data_directory)
            old_disk.rename(node.data_directory)
        wait_for_green([node.start_trusted()])
        write_documents(url, "listings", [(f"B{number}", {}) for number in range(20)])
        events, cursor = read_feed(url, "audit")
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", deployment.directory / "backup", "--url", url)
        call_checked(url, "POST", "/_feed/audit/_resume")
        if call_api(url, "POST", "/_feed/audit/_read", {"cursor": cursor})[0] == 200:
            events += read_feed(url, "audit", cursor)[0]
            if (count := sum(event["id"].startswith("A") for event in events)) != 10:
                return f"the cursor is accepted, and gets {count} of 10 restored events"


run_reproduction(main)
