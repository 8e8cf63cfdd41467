"""O3, O4: a restore that meets an existing index leaves an empty, closed index in a live alias,
whose searches then fail.

The control selects only the deleted index with --index.
"""

from operations_support import Deployment, call_api, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url
        backup = deployment.directory / "backup"
        for name in ("listings-1", "listings-2"):
            call_checked(url, "PUT", f"/{name}", {"aliases": {"listings": {}}})
        run_checked("backup", backup, "--url", url)
        call_checked(url, "DELETE", "/listings-1")
        call_checked(url, "GET", "/listings/_search")
        print(
            run_command(
                "restore", backup, "--url", url, *(("--index", "listings-1") if CONTROL else ())
            )
        )
        status, response = call_api(url, "GET", "/listings/_search")
        if status != 200:
            return (
                f"after restore has exited, a search of the alias gets {status}: "
                f"{response['error']['reason']}"
            )


run_reproduction(main)
