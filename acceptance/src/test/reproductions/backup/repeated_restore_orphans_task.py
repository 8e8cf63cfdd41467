"""H3, R15, O4: a restore that replaces an unfinished one leaves that index's scheduled repair
running forever.

`index.repair.interval` is 2s in place of 24h. The control deletes the unfinished index before the
second restore.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 12}})
        write_documents(
            url, "listings", ((f"L{number}", {"price": number}) for number in range(40_000))
        )
        call_checked(url, "PUT", "/listings/_settings", {"index.repair.interval": "2s"})
        run_checked("backup", deployment.directory / "backup", "--url", url)

        def list_running_tasks():
            return [
                task
                for task in call_checked(url, "GET", "/_tasks")["tasks"]
                if not task["completed"]
            ]

        for _ in range(1 if CONTROL else 3):
            call_checked(url, "DELETE", "/listings")
            restore = start_command(
                "restore", deployment.directory / "backup", "--url", url, "--threads", 1
            )
            try:
                wait_until(
                    lambda: call_api(url, "GET", "/listings/_doc/L1")[0] == 409,
                    60,
                    "restoring index",
                )
            finally:
                restore.kill()
                restore.communicate()
            wait_until(list_running_tasks, 30, "scheduled repair")
            if CONTROL:
                call_checked(url, "DELETE", "/listings")
            run_checked("restore", deployment.directory / "backup", "--url", url)
            call_checked(url, "PUT", "/listings/_settings", {"index.repair.interval": "-1"})
            try:
                wait_until(lambda: not list_running_tasks(), 45, "completion of all tasks")
            except TimeoutError:
                call_checked(url, "DELETE", "/listings")
                if tasks := list_running_tasks():
                    return f"the cluster has no index, but this task is still running: {tasks[0]}"
                raise


run_reproduction(main)
