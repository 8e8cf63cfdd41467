"""metadata-6 (O2, R8): backup and load of an existing index fail without a metadata majority.

--control keeps the metadata majority. --previous runs the previous release.
"""

import os
import subprocess
import sys
import time

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
LOAD_OPTIONS = [] if "--previous" in sys.argv else ["--allow-unrecorded"]
TIMEOUT_SECONDS = int(os.environ.get("COMMAND_TIMEOUT_SECONDS", 20))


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


def create_index_on_node(url: str, node_name: str) -> str:
    for number in range(9):
        name = f"listings-{number}"
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        send_checked(url, "PUT", f"/{name}", {"settings": settings})
        if send_checked(url, "GET", f"/_cat/shards/{name}?format=json")[0]["node"] == node_name:
            return name
    raise RuntimeError(f"no index was placed on {node_name}")


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        index = create_index_on_node(url, "n0")
        options = ["--url", url, "--index", index]

        def load_row(row_id: str) -> str | None:
            path = cluster.directory / f"{row_id}.ndjson"
            path.write_text(f'{{"sku": "{row_id}", "price": 1}}\n')
            return run_command(
                "load",
                str(path),
                "--id-field",
                "sku",
                "--retry-timeout",
                "5s",
                *options,
                *LOAD_OPTIONS,
            )

        if failure := load_row("first"):
            raise RuntimeError(failure)
        if not CONTROL:
            for node in cluster.nodes[1:]:
                cluster.kill(node)
            time.sleep(3)
        send_checked(url, "PUT", f"/{index}/_doc/direct", {"sku": "direct", "price": 2})
        print("GET of the index:", send_request(url, "GET", f"/{index}")[0])
        failures = [
            load_row("second"),
            run_command("backup", str(cluster.directory / "backup"), *options),
        ]
        return "; ".join(filter(None, failures)) or None


run_reproduction(main)
