"""O4, S4: a backup of release 0.2.0 restores an old document under a later mapping, which hides it.

If `restore` stops and says so, the script follows its advice.
--control makes the backup with this build.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    is_restore_refused,
    run_checked,
)

from cluster import CONTROL, run_reproduction


def count_matches(url):
    call_checked(url, "POST", "/listings/_refresh")
    return call_checked(
        url, "POST", "/listings/_count", {"query": {"term": {"brand": "cedarwood"}}}
    )["count"]


def main():
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        source = deployment.form_cluster(1, executable=executable)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        brand = {"type": "keyword"}
        call_checked(source, "PUT", "/listings", {"mappings": {"properties": {"brand": brand}}})
        call_checked(source, "PUT", "/listings/_doc/L1", {"brand": "cedarwood"})
        call_checked(
            source,
            "PUT",
            "/listings/_mapping",
            {"properties": {"brand": {**brand, "ignore_above": 4}}},
        )
        run_checked(
            "backup", deployment.directory / "backup", "--url", source, executable=executable
        )
        directory, option = deployment.directory / "backup", "--accept-latest-mappings"
        if is_restore_refused(directory, target, option):
            run_checked("restore", directory, "--url", target, option)
            correction = {"mappings": {"properties": {"brand": {**brand, "ignore_above": 100}}}}
            call_checked(target, "POST", "/listings/_rollover?wait_for_completion=true", correction)
        if (expected := count_matches(source)) != (actual := count_matches(target)):
            return f"the restored index has {actual} matches, expected {expected}"


run_reproduction(main)
