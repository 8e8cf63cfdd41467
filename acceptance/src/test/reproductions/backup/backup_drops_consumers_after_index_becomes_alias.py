"""operations-60 (O6, O13, B2): an index is replaced by an alias during a backup. The backup has the
alias's target twice, and the restore selects the entry without its consumers and aliases.

--control replaces the index directly before the backup.
"""

import json
import signal
import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    read_feed,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EVENT_COUNT = 20


def replace_index_by_alias(url):
    actions = [
        {"remove_index": {"index": "listings"}},
        {"add": {"index": "listings-2", "alias": "listings"}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})


def main():
    with Deployment() as deployment:
        source = deployment.form_cluster(1)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", "/archive", {})
        write_documents(source, "archive", ((f"A{n}", {"price": n}) for n in range(20000)))
        call_checked(source, "PUT", "/listings", {})
        call_checked(source, "PUT", "/listings-2", {"aliases": {"catalog": {}}})
        call_checked(source, "PUT", "/_feed/audit", {"index": "listings-2"})
        write_documents(source, "listings-2", ((f"L{n}", {}) for n in range(EVENT_COUNT)))
        if CONTROL:
            replace_index_by_alias(source)
        directory = deployment.directory / "backup"
        process = start_command("backup", directory, "--url", source, "--threads", 1)
        while not any(directory.glob("index-0-part-*")) and process.poll() is None:
            time.sleep(0.001)
        # The pause stands for the duration of a large first index.
        process.send_signal(signal.SIGSTOP)
        try:
            if any(directory.glob("index-1-part-*")):
                raise RuntimeError("the backup was not paused in its first index")
            if not CONTROL:
                replace_index_by_alias(source)
        finally:
            process.send_signal(signal.SIGCONT)
        exit_code, output = finish_command(process)
        print(output)
        if exit_code != 0:
            if CONTROL:
                raise RuntimeError(f"backup exited with {exit_code}")
            return None
        manifest = json.loads((directory / "manifest.json").read_text())
        print("manifest indices:", [index["name"] for index in manifest["indices"]])
        print(run_checked("restore", directory, "--url", target))
        aliases = call_checked(target, "GET", "/_alias")
        status = call_api(target, "GET", "/_feed/audit")[0]
        if status != 200:
            return (
                f"backup and restore exited with 0, but consumer [audit] with {EVENT_COUNT} "
                f"undelivered events gets {status}; aliases: {aliases}"
            )
        call_checked(target, "POST", "/_feed/audit/_resume")
        call_checked(target, "POST", "/_feed/audit/_resolve?action=replay")
        event_count = len(read_feed(target, "audit")[0])
        if event_count != EVENT_COUNT or "catalog" not in aliases["listings-2"]["aliases"]:
            return f"{event_count} of {EVENT_COUNT} events; aliases: {aliases}"


if __name__ == "__main__":
    run_reproduction(main)
