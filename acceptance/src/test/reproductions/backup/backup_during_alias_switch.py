"""O1, O2, H9: a backup that overlaps an alias switch records half of the switch, and exits with 0.

It reads each index's aliases when that index is finished. The control switches the alias before the
backup.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_command,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until

SWITCH = {
    "actions": [
        {"remove": {"index": "listings-1", "alias": "listings"}},
        {"add": {"index": "listings-2", "alias": "listings"}},
    ]
}


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-1/_doc/L1", {"price": 1})
        write_documents(
            url, "listings-2", ((f"L{number}", {"price": number}) for number in range(200_000))
        )
        backup_directory = deployment.directory / "backup"
        if CONTROL:
            call_checked(url, "POST", "/_aliases", SWITCH)
        backup = start_command("backup", backup_directory, "--url", url, "--threads", 1)
        try:
            if not CONTROL:
                wait_until(
                    (backup_directory / "index-1-part-0000.gz").exists,
                    60,
                    "first part of the second index",
                )
                call_checked(url, "POST", "/_aliases", SWITCH)
        finally:
            exit_code, output = finish_command(backup)
        if exit_code != 0:
            print(f"the backup was refused: {output.splitlines()[-1]}")
            return None
        url = deployment.form_cluster(1, first_slot=10, directory_prefix="target-")[0].url
        exit_code, output = run_command("restore", backup_directory, "--url", url)
        index_names = sorted(call_checked(url, "GET", "/_alias/listings"))
        hit_count = call_checked(
            url, "POST", "/listings/_count", {"query": {"ids": {"values": ["L1"]}}}
        )["count"]
        status, response = call_api(url, "PUT", "/listings/_doc/L1", {"price": 2})
        if exit_code != 0 or len(index_names) != 1:
            return (
                f"restore exited with {exit_code}; the alias names {index_names}, which it never "
                "did in the source; "
                f"a search finds L1 {hit_count} times; a write gets {status} "
                f"{response.get('error', {}).get('reason')}"
            )


run_reproduction(main)
