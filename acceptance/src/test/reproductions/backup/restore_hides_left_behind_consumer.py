"""H10, F11, O6: a `left_behind` consumer is `running` with no lag after a restore, and misses the
writes to its alias.

The control leaves out the backup and the restore.
"""

from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        node = deployment.form_cluster(1)[0]
        url, settings = node.url, {"number_of_replicas": 0}
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}, "settings": settings})
        call_checked(url, "PUT", "/listings-2", {"settings": settings})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        call_checked(
            url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {
                        "remove": {
                            "index": "listings-1",
                            "alias": "listings",
                            "leave_consumers": ["pricing"],
                        }
                    },
                    {"add": {"index": "listings-2", "alias": "listings"}},
                ]
            },
        )
        if not CONTROL:
            run_checked("backup", deployment.directory / "backup", "--url", url)
            node.kill()
            url = deployment.form_cluster(1, first_slot=10, directory_prefix="restored-")[0].url
            run_checked("restore", deployment.directory / "backup", "--url", url)
            call_checked(url, "POST", "/_feed/pricing/_resume")
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 100})
        status = call_checked(url, "GET", "/_feed/pricing")
        if status["state"] != "left_behind":
            return f"state is {status['state']}, expected left_behind: {status}"


run_reproduction(main)
