"""operations-25 (L11): after an interrupted restore, health is green while the index answers 409.

--control lets the restore finish.
"""

import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    get_health,
    interrupt_restore,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        node, backup_directory = deployment.form_cluster(1)[0], deployment.directory / "backup"
        call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        write_documents(node.url, "listings", ((f"L{number}", {}) for number in range(20000)))
        run_checked("backup", backup_directory, "--url", node.url)
        call_checked(node.url, "DELETE", "/listings")
        restore = start_command("restore", backup_directory, "--url", node.url, "--threads", 1)
        if not CONTROL:
            interrupt_restore(restore, node.url, "listings")
        finish_command(restore)
        time.sleep(10)
        status, health = call_api(node.url, "GET", "/listings/_doc/L1")[0], get_health(node)
        if status != 200 and health["status"] == "green":
            return f"a get has status {status}, and health is green with {health.get('problems')}"


run_reproduction(main)
