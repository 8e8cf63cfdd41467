"""H10, F11: a consumer that is left_behind after its alias moved away and back is running after a
restore.

The control leaves out the switch back.
"""

from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def move_alias(url, source, target):
    call_checked(
        url,
        "POST",
        "/_aliases",
        {
            "actions": [
                {"remove": {"index": source, "alias": "listings", "leave_consumers": ["pricing"]}},
                {"add": {"index": target, "alias": "listings"}},
            ]
        },
    )


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, backup = nodes[0].url, deployment.directory / "backup"
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-2")
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        move_alias(url, "listings-1", "listings-2")
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        if not CONTROL:
            move_alias(url, "listings-2", "listings-1")
        expected = call_checked(url, "GET", "/_feed/pricing")["state"]
        run_checked("backup", backup, "--url", url)
        for node in nodes:
            node.kill()
        url = deployment.form_cluster(3, first_slot=10, directory_prefix="restored-")[0].url
        print(run_checked("restore", backup, "--url", url))
        call_checked(url, "POST", "/_feed/pricing/_resume")
        status = call_checked(url, "GET", "/_feed/pricing")
        if status["state"] != "left_behind":
            return (
                f"state is {status['state']} and last_error is {status.get('last_error')}, "
                "expected left_behind; "
                f"the source had {expected}"
            )


run_reproduction(main)
