"""O4, O6, H10: `restore` adds an alias to one index at a time, so an alias of two indices is
restored wrongly.

left_behind: the write index has moved from NAME-1 to NAME-2 with `leave_consumers`. The restore
fails with a 409.
guard: a consumer was created through the alias of both. After the restore, the alias moves away
without a 409. The control leaves out the backup and the restore.
"""

from operations_support import Deployment, call_api, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction


def main():
    failures = []
    with Deployment() as deployment:
        source_url = deployment.form_cluster(1)[0].url
        target_url = (
            source_url
            if CONTROL
            else deployment.form_cluster(1, first_slot=10, directory_prefix="target-")[0].url
        )

        def copy_indices(alias):
            if CONTROL:
                return 0, ""
            run_checked(
                "backup", deployment.directory / alias, "--url", source_url, "--index", f"{alias}-*"
            )
            return run_command("restore", deployment.directory / alias, "--url", target_url)

        call_checked(source_url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(source_url, "PUT", "/_feed/pricing", {"index": "listings"})
        call_checked(
            source_url,
            "PUT",
            "/listings-2",
            {"aliases": {"listings": {"is_write_index": True, "leave_consumers": ["pricing"]}}},
        )
        call_checked(source_url, "PUT", "/listings/_doc/L1", {"price": 1})
        exit_code, output = copy_indices("listings")
        write_index = call_checked(target_url, "PUT", "/listings/_doc/L2", {"price": 2})["_index"]
        if exit_code != 0 or write_index != "listings-2":
            failures.append(
                f"left_behind: exit code {exit_code}, and writes through the alias go to "
                f"[{write_index}], "
                f"expected [listings-2]: {output.splitlines()[-1]}"
            )

        call_checked(
            source_url, "PUT", "/orders-1", {"aliases": {"orders": {"is_write_index": False}}}
        )
        call_checked(
            source_url, "PUT", "/orders-2", {"aliases": {"orders": {"is_write_index": True}}}
        )
        status, response = call_api(source_url, "PUT", "/_feed/audit", {"index": "orders"})
        if status != 200:
            call_checked(source_url, "DELETE", "/orders-1/_alias/orders")
            call_checked(source_url, "PUT", "/_feed/audit", {"index": "orders"})
            call_checked(source_url, "PUT", "/orders-1/_alias/orders", {"is_write_index": False})
        if copy_indices("orders")[0] != 0:
            raise RuntimeError("the restore of orders-* failed")
        call_checked(target_url, "POST", "/_feed/audit/_resume")
        call_checked(target_url, "PUT", "/orders-3")
        status, _ = call_api(
            target_url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"add": {"index": "orders-2", "alias": "orders", "is_write_index": False}},
                    {"add": {"index": "orders-3", "alias": "orders", "is_write_index": True}},
                ]
            },
        )
        if status != 409:
            state = call_checked(target_url, "GET", "/_feed/audit")["state"]
            failures.append(
                f"guard: moving the alias without leave_consumers got {status}, expected 409; "
                f"the consumer now misses its writes in the state [{state}]"
            )
    return "".join(f"\n  {failure}" for failure in failures) or None


run_reproduction(main)
