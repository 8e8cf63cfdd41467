"""docs/backup.md: a backup of named indices needs no metadata majority. It no longer completes
without one, although the index's shard has a leader and takes writes.

--control keeps the majority.
"""

import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    run_command,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        call_checked(nodes[0].url, "PUT", "/listings", {"settings": settings})
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L1", {})
        wait_for_green(nodes)
        holder_name = call_checked(nodes[0].url, "GET", "/_cat/shards?format=json")[0]["node"]
        url = next(node.url for node in nodes if node.name == holder_name)
        for node in [node for node in nodes if node.name != holder_name][: 1 if CONTROL else 2]:
            node.kill()
        time.sleep(3)
        call_checked(url, "PUT", "/listings/_doc/L2", {})
        for path in ("/listings/_settings?allow_no_indices=false", "/listings/_alias"):
            print(f"GET {path}: {str(call_api(url, 'GET', path))[:250]}")
        start = time.monotonic()
        exit_code, output = run_command(
            *("backup", deployment.directory / "backup", "--url", url, "--index", "listings"),
            executable=CURRENT_EXECUTABLE,
            timeout=40,
        )
        summary = f"backup exits with {exit_code} after {time.monotonic() - start:.0f} s: {output}"
        print(summary)
        return summary if exit_code else None


run_reproduction(main)
