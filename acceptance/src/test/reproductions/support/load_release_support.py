"""Runs the load command of a chosen release. LOAD_EXECUTABLE changes the default."""

import os
import subprocess

from clients_support import COMMAND_ENVIRONMENT, start_http_proxy

from cluster import BASE_PORT

EXECUTABLE = os.environ.get("LOAD_EXECUTABLE", "bin/cedarline")


def start_load(cluster, file, index, options, executable, url):
    state_directory = cluster.directory / "state"
    arguments = [file, "--index", index, "--url", url, "--state-directory", state_directory]
    return subprocess.Popen(
        [executable, "load", *map(str, [*arguments, *options])],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=COMMAND_ENVIRONMENT,
    )


def run_load(cluster, file, index, *options, executable=EXECUTABLE):
    """Returns (exit code, output)."""
    process = start_load(cluster, file, index, options, executable, cluster.urls[0])
    output = process.communicate(timeout=120)[0]
    print(f"load exited with {process.returncode}: {output.strip()[-350:]}")
    return process.returncode, output


def run_checked_load(*arguments, **keywords):
    if exit_code := run_load(*arguments, **keywords)[0]:
        raise RuntimeError(f"load exited with {exit_code}")


def run_killed_load(cluster, file, index, *options, executable=EXECUTABLE):
    """Kills the load when the node has answered its third bulk of 10 rows."""
    bulks = []

    def kill_load(_, path):
        if "/_bulk" in path:
            bulks.append(path)
            if len(bulks) >= 3:
                process.kill()
                return False

    url = start_http_proxy(BASE_PORT + 50, cluster.urls[0], kill_load)
    options = [*options, "--concurrency", 1, "--bulk-size", 10]
    process = start_load(cluster, file, index, options, executable, url)
    process.communicate(timeout=120)
    if process.returncode != -9:
        raise RuntimeError("the load was not killed")
