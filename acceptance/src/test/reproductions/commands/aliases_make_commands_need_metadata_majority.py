"""metadata-11 (O2, R8): with aliases, backup and load still fail without a metadata majority.

The load names an alias of one available index. The backup names that index, which shares another
alias with an unavailable index. --control creates no aliases. --previous runs the previous release.
"""

import os
import subprocess
import sys
import time

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
LOAD_OPTIONS = [] if "--previous" in sys.argv else ["--allow-unrecorded"]
TIMEOUT_SECONDS = int(os.environ.get("COMMAND_TIMEOUT_SECONDS", 15))


def run_command(*arguments: str) -> str | None:
    """Returns a description of the failure, or None."""
    try:
        result = subprocess.run(
            [EXECUTABLE, *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
    except subprocess.TimeoutExpired as error:
        stderr = (error.stderr or b"").decode().strip()
        return f"{arguments[0]} did not finish in {TIMEOUT_SECONDS} s: {stderr[-300:]}"
    if result.returncode:
        return f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()[-300:]}"
    return None


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        for name, replica_count in {"archive": 2, "listings": 0}.items():
            settings = {"number_of_shards": 1, "number_of_replicas": replica_count}
            send_checked(url, "PUT", f"/{name}", {"settings": settings})
        if not CONTROL:
            send_checked(url, "PUT", "/listings/_alias/current")
            send_checked(url, "PUT", "/listings/_alias/searchable")
            send_checked(url, "PUT", "/archive/_alias/searchable")
        target = "listings" if CONTROL else "current"
        rows = send_checked(url, "GET", "/_cat/shards/listings?format=json")
        survivor = next(node for node in cluster.nodes if node["name"] == rows[0]["node"])
        url = survivor["url"]

        def load_row(row_id: str) -> str | None:
            path = cluster.directory / f"{row_id}.ndjson"
            path.write_text(f'{{"sku": "{row_id}", "price": 1}}\n')
            options = ["--id-field", "sku", "--retry-timeout", "5s", "--url", url]
            return run_command("load", str(path), "--index", target, *options, *LOAD_OPTIONS)

        if failure := load_row("first"):
            raise RuntimeError(failure)
        for node in cluster.nodes:
            if node is not survivor:
                cluster.kill(node)
        time.sleep(3)
        send_checked(url, "PUT", f"/{target}/_doc/direct", {"sku": "direct", "price": 2})
        backup_directory = str(cluster.directory / "backup")
        failures = [
            load_row("second"),
            run_command("backup", backup_directory, "--url", url, "--index", "listings"),
        ]
        return "; ".join(filter(None, failures)) or None


run_reproduction(main)
