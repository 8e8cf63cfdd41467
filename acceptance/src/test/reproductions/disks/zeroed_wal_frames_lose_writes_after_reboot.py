"""K4 (B1, R6): a sole node starts after a reboot without any of the writes in `log/wal`, if the
first half of that file is zero-filled. Health is green.

The node must keep the writes, or refuse to start or to answer. --control leaves the file intact.
"""

import os
import shutil

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green
from restore_support import SOLE_SHARD_SETTINGS

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True
WRITE_COUNT = 100


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        call_checked(node.url, "PUT", "/listings", {"settings": SOLE_SHARD_SETTINGS})
        call_checked(node.url, "PUT", "/listings/_doc/initial", {"price": 0})
        node.stop()
        wait_for_green([node.start()])
        paths = [f"/listings/_doc/L{number}" for number in range(WRITE_COUNT)]
        for path in paths:
            call_checked(node.url, "PUT", path, {"price": 1})
        node.kill()
        if not CONTROL:
            wal = node.data_directory / "log" / "wal"
            with open(wal, "r+b") as file:
                file.write(bytes(wal.stat().st_size // 2))
        shutil.rmtree(node.runtime_directory)  # A reboot empties it.
        os.mkdir(node.runtime_directory, 0o700)
        node.start()
        try:
            wait_until(
                lambda: not node.is_running() or call_api(node.url, "GET", paths[0])[0] < 500,
                45,
                "answer to a get, or refused start",
            )
        except TimeoutError:
            print(f"the shard does not answer; health: {get_health(node)}")
            return None
        if not node.is_running():
            print(node.read_log()[-400:])
            return None
        if missing_count := sum(call_api(node.url, "GET", path)[0] == 404 for path in paths):
            return (
                f"{missing_count} of {WRITE_COUNT} acknowledged writes get 404, and health is "
                f"{get_health(node)['status']}"
            )
    return None


run_reproduction(main)
