"""history-12 (B2, W16): after an abandoned restore, a retry writes again in the newly created index
if its UUIDv7 key is dated under a minute ahead.

--control creates the index again without the restore, after which the retry gets 422.
"""

import time

from history_support import create_uuid7
from operations_support import (
    Deployment,
    call_checked,
    interrupt_restore,
    run_checked,
    start_command,
    write_documents,
)
from restore_support import describe_repeated_write, send_keyed_write

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        url, backup_directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        write_documents(url, "listings", [(f"L{number}", {"price": 2}) for number in range(5000)])
        run_checked("backup", backup_directory, "--url", url)
        key = create_uuid7(time.time() + 50)
        response = send_keyed_write(url, key)[1]
        call_checked(url, "DELETE", "/listings")
        if not CONTROL:
            process = start_command("restore", backup_directory, "--url", url)
            interrupt_restore(process, url, "listings")
            process.wait()
            call_checked(url, "DELETE", "/listings")
        wait_until(lambda: call_checked(url, "PUT", "/listings"), 30, "new index")
        return describe_repeated_write(url, key, response)


run_reproduction(main)
