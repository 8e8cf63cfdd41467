"""clients-31 (O6, H10): 0.2.0 backs up an alias's write index and then its other member, which is
restored first and takes the writes.

If `restore` stops for the operator's choice, the script adds the alias.
--control makes the backups with this build.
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

INDICES = ("listings-1", "listings-2")


def main():
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        source = deployment.form_cluster(1, executable=executable)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(
            source, "PUT", "/listings-2", {"aliases": {"listings": {"is_write_index": True}}}
        )
        for index in reversed(INDICES):
            run_checked(
                "backup",
                deployment.directory / index,
                "--url",
                source,
                "--index",
                index,
                executable=executable,
            )
        for index in INDICES:
            directory = deployment.directory / index
            if is_restore_refused(directory, target, "--alias listings=add"):
                run_checked("restore", directory, "--url", target, "--alias", "listings=add")
        if (
            index := call_checked(target, "PUT", "/listings/_doc/L1", {})["_index"]
        ) != "listings-2":
            return f"a write to the alias went to {index}"


run_reproduction(main)
