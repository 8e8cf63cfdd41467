"""core-280 (L3, O4): a raise of number_of_replicas passes the budget for definitions unchecked.
Then no index accepts a new field, and the same cluster refuses the restore of its own backup.

--control leaves number_of_replicas at 0. EXECUTABLE selects another release.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    run_checked,
    run_command,
    wait_for_green,
)
from synonym_support import EXECUTABLE, create_definition

from cluster import CONTROL, run_reproduction, wait_until


def count_replicas(url):
    return len(call_checked(url, "GET", "/_cat/shards/listings?format=json"))


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=EXECUTABLE)
        url = nodes[0].url
        call_checked(url, "PUT", "/orders/_doc/1", {"total": 1})
        call_checked(url, "PUT", "/listings?timeout=90s", create_definition(40_000, 24))
        if not CONTROL:
            status, _ = call_api(url, "PUT", "/listings/_settings", {"number_of_replicas": 2})
            if status == 400:
                return None
            wait_until(lambda: count_replicas(url) == 72, 120, "72 replicas")
        wait_for_green(nodes)
        write_status, response = call_api(url, "PUT", "/orders/_doc/2", {"currency": "EUR"})
        print(write_status, str(response)[:400])
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", url, executable=EXECUTABLE)
        for index_name in ("listings", "orders"):
            call_checked(url, "DELETE", f"/{index_name}")
        exit_code, output = run_command("restore", directory, "--url", url, executable=EXECUTABLE)
        print(exit_code, output[-300:])
        if write_status != 201 or exit_code:
            return (
                f"a write with a new field to another index got {write_status},"
                f" and restore exited with {exit_code}"
            )
    return None


run_reproduction(main)
