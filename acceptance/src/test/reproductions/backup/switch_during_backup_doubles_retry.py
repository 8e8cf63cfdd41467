"""O5, H11, B2: if an alias moves during a backup, the retry of a backed-up write is applied again
after the restore.

The control moves the alias before the backup.
"""

import time
import uuid

from backup_support import create_indices, run_during_backup, switch_alias
from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction


def create_uuid_v7():
    timestamp, random = f"{int(time.time() * 1000):012x}", uuid.uuid4().hex
    return f"{timestamp[:8]}-{timestamp[8:]}-7{random[:3]}-8{random[3:6]}-{random[20:]}"


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, backup = nodes[0].url, deployment.directory / "backup"
        create_indices(url)

        def switch_and_write():
            switch_alias(url)
            request = (
                "PUT",
                "/listings/_doc/L1",
                {"price": 100},
                {"Idempotency-Key": create_uuid_v7()},
            )
            return request, call_api(url, *request)

        if CONTROL:
            edit, original = switch_and_write()
            run_during_backup(url, backup, lambda: None)
        else:
            edit, original = run_during_backup(url, backup, switch_and_write)
        for node in nodes:
            node.kill()
        url = deployment.form_cluster(3, first_slot=10, directory_prefix="restored-")[0].url
        run_checked("restore", backup, "--url", url)
        call_checked(url, "GET", "/listings-2/_doc/L1")
        retry = call_api(url, *edit)
        print(f"original: {original}\nretry:    {retry}")
        if retry != original:
            return (
                f"the write is in the restored [listings-2], but its retry got {retry[0]} from "
                f"[{retry[1].get('_index')}]"
            )


run_reproduction(main)
