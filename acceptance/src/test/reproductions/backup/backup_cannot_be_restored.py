"""O1, O4: `backup` and `restore --verify-only` exit with 0, but `restore` into an empty cluster
always fails.

Each case has its own indices and backup. A 400 for the trigger is no violation. The control leaves
each trigger out.
"""

import json

from operations_support import Deployment, call_api, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction


def prepare_long_field_name(url, name):
    """One document has an attribute name of 400 characters, which are 1,200 bytes in UTF-8."""
    field_name = ("a" if CONTROL else "\u8aac") * 400
    call_checked(url, "PUT", f"/{name}/_doc/L1", {"price": 1})
    call_api(
        url,
        "PUT",
        f"/{name}/_doc/L2",
        json.dumps({"attributes": {field_name: "x"}}, ensure_ascii=False).encode(),
    )


def prepare_lowered_field_limit(url, name):
    """The field limit was raised for a load, and is reset to its default of 1,000 afterwards."""
    call_checked(url, "PUT", f"/{name}", {"settings": {"index.mapping.total_fields.limit": 2000}})
    call_checked(
        url, "PUT", f"/{name}/_doc/L1", {f"field_{number}": number for number in range(1100)}
    )
    if not CONTROL:
        call_api(url, "PUT", f"/{name}/_settings", {"index.mapping.total_fields.limit": None})


def prepare_lowered_depth_limit(url, name):
    call_checked(url, "PUT", f"/{name}/_doc/L1", {"a": {"b": {"c": {"d": 1}}}})
    if not CONTROL:
        call_api(url, "PUT", f"/{name}/_settings", {"index.mapping.depth.limit": 3})


def prepare_many_aliases(url, name):
    """A cluster may have 10,000 aliases, but one request may add only 100."""
    call_checked(
        url, "PUT", f"/{name}", {"aliases": {f"shop-{number}": {} for number in range(100)}}
    )
    if not CONTROL:
        call_api(url, "PUT", f"/{name}/_alias/shop-100")


def main():
    failures = []
    with Deployment() as deployment:
        source_url = deployment.form_cluster(1)[0].url
        target_url = deployment.form_cluster(1, first_slot=10, directory_prefix="target-")[0].url
        for prepare_case in (
            prepare_long_field_name,
            prepare_lowered_field_limit,
            prepare_lowered_depth_limit,
            prepare_many_aliases,
        ):
            name = prepare_case.__name__.removeprefix("prepare_")
            prepare_case(source_url, name)
            run_checked("backup", deployment.directory / name, "--url", source_url, "--index", name)
            run_checked("restore", deployment.directory / name, "--verify-only")
            exit_code, output = run_command(
                "restore", deployment.directory / name, "--url", target_url
            )
            if exit_code != 0:
                failures.append(f"{name}: {output.splitlines()[-1]}")
    return "".join(f"\n  {failure}" for failure in failures) or None


run_reproduction(main)
