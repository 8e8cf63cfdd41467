"""operations-61, second form (H9, B2): an alias is moved to an index whose `restore --as` is then
interrupted. The repeated restore removes the alias, and writes create an index of its name.

--control only pauses the first restore.
"""

import signal

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    run_command,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write_documents(url, "listings", ((f"L{n}", {"price": n}) for n in range(20000)))
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", url)
        arguments = ["restore", directory, "--url", url, "--as", "listings-2", "--threads", 1]
        process = start_command(*arguments)
        while call_api(url, "GET", "/listings-2/_doc/L1")[0] != 409:
            if process.poll() is not None:
                raise RuntimeError("restore ended before it could be paused")
        process.send_signal(signal.SIGSTOP)
        try:
            actions = [
                {"remove": {"index": "listings-1", "alias": "listings"}},
                {"add": {"index": "listings-2", "alias": "listings"}},
            ]
            if call_api(url, "POST", "/_aliases", {"actions": actions})[0] == 409:
                return None
        finally:
            process.send_signal(signal.SIGCONT if CONTROL else signal.SIGKILL)
            finish_command(process)
        if not CONTROL:
            exit_code, output = run_command(*arguments)
            print(output)
            if exit_code != 0 and "alias" in output.lower():
                return None
        status, response = call_api(url, "PUT", "/listings/_doc/N1", {})
        if response.get("_index") != "listings-2":
            count = call_api(url, "GET", "/listings/_count")[1].get("count")
            return (
                f"a write to [listings] got {status} from index [{response.get('_index')}], and "
                f"that name has {count} of 20,000 documents"
            )


if __name__ == "__main__":
    run_reproduction(main)
