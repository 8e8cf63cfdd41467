"""O2, O6: a backup during which a consumer is created again on the new index verifies, but every
restore of it fails.

The control moves the alias and the consumer before the backup.
"""

from backup_support import create_indices, run_during_backup, switch_alias
from operations_support import Deployment, call_api, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, backup = nodes[0].url, deployment.directory / "backup"
        create_indices(url)
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})

        def move_consumer():
            call_checked(url, "DELETE", "/_feed/pricing")
            switch_alias(url)
            call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "start": "earliest"})

        if CONTROL:
            move_consumer()
        run_during_backup(url, backup, (lambda: None) if CONTROL else move_consumer)
        run_checked("restore", backup, "--verify-only")
        for node in nodes:
            node.kill()
        url = deployment.form_cluster(3, first_slot=10, directory_prefix="restored-")[0].url
        exit_code, output = run_command("restore", backup, "--url", url)
        if exit_code != 0:
            print(output, run_command("restore", backup, "--url", url), sep="\nsecond run: ")
            statuses = {
                name: call_api(url, "GET", f"/{name}/_count")[0]
                for name in ("listings-1", "listings-1-archive", "listings-2")
            }
            return f"restore exited with {exit_code}; _count gets {statuses}"


run_reproduction(main)
