"""core-303 (L2): a restore admits four times the limit for the copies of definitions, which the
node cannot hold: the restore, or the next update of synonyms, stops it.

The source has a heap of 3,200 MB, and the target one of 640 MB. --control uses 16 shards instead
of 64. EXECUTABLE selects another release.
"""

import time

import operations_support
from history_support import try_request
from operations_support import Deployment, call_checked, run_checked, run_command, write_documents
from synonym_support import EXECUTABLE, create_definition, create_rules

from cluster import CONTROL, run_reproduction

OBSERVATION_SECONDS = 30


def wait_for_exit(node):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and node.is_running():
        time.sleep(0.5)
    return not node.is_running()


def create_backup(deployment, directory):
    java_options = operations_support.SERVER_JAVA_OPTIONS
    operations_support.SERVER_JAVA_OPTIONS = f"{java_options} -Xmx3200m"
    (source,) = deployment.form_cluster(1, 10, "source-", executable=EXECUTABLE)
    operations_support.SERVER_JAVA_OPTIONS = java_options
    definition = create_definition(40_000, 16 if CONTROL else 64)
    call_checked(source.url, "PUT", "/listings?timeout=90s", definition)
    write_documents(source.url, "listings", ((f"L{n}", {"seller": n}) for n in range(500)))
    run_checked("backup", directory, "--url", source.url, executable=EXECUTABLE)
    source.kill()


def main():
    with Deployment() as deployment:
        directory = deployment.directory / "backup"
        create_backup(deployment, directory)
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        arguments = "restore", directory, "--url", node.url
        exit_code, output = run_command(*arguments, executable=EXECUTABLE, timeout=60)
        print(f"restore exited with {exit_code}: {output[-300:]}")
        if "heap allows" in output:
            return None
        step = "the restore"
        if node.is_running():
            step = "the update of synonyms"
            body = {"analysis.filter.catalog.synonyms": create_rules(39_999)}
            try_request(node.url, "PUT", "/listings/_settings", body, timeout=10)
        if not wait_for_exit(node):
            return None
        if "OutOfMemoryError" not in node.read_log():
            raise RuntimeError("the node has exited without an OutOfMemoryError")
        node.kill()
        node.start()
        return f"{step} exhausted the heap; the node exited after a restart: {wait_for_exit(node)}"


run_reproduction(main)
