"""A rebooted node does not serve its sole replicas while the metadata group is down (R8, R2).

In a cluster of two nodes, n0 is the only metadata voter. Both lose power, and only n0 returns,
with its intact disk. With --second, only n1 returns. --control keeps the restart markers.
"""

import os
import shutil
import sys
from pathlib import Path

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    get_health,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction, wait_until

TIMEOUT_SECONDS = 30


def main() -> str | None:
    with Deployment() as deployment:
        executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
        nodes = deployment.form_cluster(2, executable=executable)
        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": settings})
        paths = [f"/listings/_doc/L{number}?timeout=500ms" for number in range(8)]
        call_checked(nodes[0].url, "PUT", "/listings/_doc/first", {"price": 1})
        wait_for_green(nodes)
        for node in nodes:
            node.kill()
        for entry in [] if CONTROL else Path(deployment.runtime_directory).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        node = nodes["--second" in sys.argv].start().wait_for_port()
        try:
            wait_until(
                lambda: any(
                    call_api(node.url, "PUT", path, {"price": 2})[0] < 300 for path in paths
                ),
                TIMEOUT_SECONDS,
                "acknowledged write",
            )
            return None
        except TimeoutError as error:
            return f"{node.name} has {error}; problems: {get_health(node).get('problems')}"


run_reproduction(main)
