"""O7, R15: a date mapping that 0.1.0 accepted cannot be parsed after the upgrade, and takes the
cluster down.

OLD_CEDARLINE is bin/cedarline of release 0.1.0. The control uses the `null_value` 1970-01-01
instead of 0000-01-01.
"""

import os
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, NETWORK_ERRORS, run_reproduction


def get_status(url, method, path, body=None):
    try:
        return call_api(url, method, path, body, timeout=15)[0]
    except NETWORK_ERRORS as error:
        return type(error).__name__


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["OLD_CEDARLINE"])
        url = nodes[0].url
        sold_at = {
            "type": "date",
            "format": "YYYY-MM-dd",
            "null_value": "1970-01-01" if CONTROL else "0000-01-01",
        }
        call_checked(url, "PUT", "/listings", {"mappings": {"properties": {"sold_at": sold_at}}})
        call_checked(url, "PUT", "/listings/_doc/L1", {"sold_at": "2026-03-01"})
        call_checked(url, "PUT", "/sellers/_doc/S1", {"rating": 5})
        wait_for_green(nodes)
        for node in nodes:
            node.stop()
            node.executable = CURRENT_EXECUTABLE

        exit_codes = []
        for node in nodes:
            node.start()
        deadline = time.monotonic() + 60
        while (
            time.monotonic() < deadline
        ):  # Restarts each node that exits, as the systemd unit does.
            for node in nodes:
                if not node.is_running():
                    exit_codes.append(node.process.returncode)
                    node.start()
            try:
                wait_for_green(nodes, 2)
                break
            except TimeoutError:
                pass
        statuses = {
            path: get_status(url, "GET", path)
            for path in (
                "/_cluster/health",
                "/listings/_doc/L1",
                "/listings/_count",
                "/sellers/_doc/S1",
            )
        }
        if exit_codes or set(statuses.values()) != {200}:
            errors = sorted(
                {
                    line.strip()
                    for line in nodes[0].read_log().splitlines()
                    if "[null_value]" in line
                }
            )
            return (
                f"exit codes in 60 s: {exit_codes}; statuses: {statuses}; log of n0: {errors[:1]}"
            )


run_reproduction(main)
