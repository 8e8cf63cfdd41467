"""L13 (B2, B5): release 0.2.0 starts from an older disk, and logs new writes beyond a pull cursor.
After the upgrade, that cursor skips some of them without an error.

--control keeps the current disk.
"""

import os
import shutil

from operations_support import (
    Deployment,
    call_checked,
    read_feed,
    upgrade_by_full_stop,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

NEW_WRITE_COUNT = 30


def write_listings(url, prefix, count):
    write_documents(url, "listings", ((f"{prefix}-{number}", {}) for number in range(count)))


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["PREVIOUS_CEDARLINE"])
        url, copy_directory = node.url, deployment.directory / "copy"
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        write_listings(url, "copied", 10)
        node.stop()
        shutil.copytree(node.data_directory, copy_directory)
        wait_for_green([node.start()])
        write_listings(url, "lost", 10)
        cursor = read_feed(url, "pricing")[1]
        if not CONTROL:
            node.stop()
            shutil.rmtree(node.data_directory)
            shutil.move(copy_directory, node.data_directory)
            wait_for_green([node.start_trusted()])
        write_listings(url, "new", NEW_WRITE_COUNT)
        upgrade_by_full_stop([node])
        wait_for_green([node])
        event_count = len(read_feed(url, "pricing", cursor)[0])
        if event_count != NEW_WRITE_COUNT:
            return f"the read returned {event_count} of {NEW_WRITE_COUNT} events"
        return None


run_reproduction(main)
