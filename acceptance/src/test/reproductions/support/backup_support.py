"""Runs a callback between the backups of two indices."""

import signal
import time

from operations_support import call_checked, finish_command, start_command, write_documents

from cluster import wait_until


def create_indices(url):
    """Creates listings-1 with the alias, listings-2, and a larger index whose name sorts between
    them.
    """
    call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
    call_checked(url, "PUT", "/listings-1-archive", {"settings": {"number_of_shards": 8}})
    call_checked(url, "PUT", "/listings-2")
    write_documents(
        url, "listings-1-archive", ((f"A{number}", {"price": number}) for number in range(10000))
    )


def switch_alias(url):
    call_checked(
        url,
        "POST",
        "/_aliases",
        {
            "actions": [
                {"remove": {"index": "listings-1", "alias": "listings"}},
                {"add": {"index": "listings-2", "alias": "listings"}},
            ]
        },
    )


def run_during_backup(url, output_directory, callback):
    """Pauses the backup command at its second index while callback runs, as a large index would
    delay it.
    """
    process = start_command("backup", output_directory, "--url", url, "--threads", 1)
    while not any(output_directory.glob("index-1-part-*")) and process.poll() is None:
        time.sleep(0.001)
    process.send_signal(signal.SIGSTOP)
    try:
        if process.poll() is not None or any(output_directory.glob("index-2-part-*")):
            raise RuntimeError("the backup was not paused before its third index")
        result = callback()
    finally:
        process.send_signal(signal.SIGCONT)
        exit_code, output = finish_command(process)
    if exit_code != 0:
        raise RuntimeError(f"backup exited with {exit_code}: {output}")
    return result


def write_listings(url: str, prefix: str, count: int = 100) -> None:
    write_documents(url, "listings", ((f"{prefix}{number}", {}) for number in range(count)))


def wait_for_delivery(url: str) -> str:
    def find_final_state() -> str | None:
        consumer = call_checked(url, "GET", "/_feed/pricing")
        is_final = consumer["lag_events"] == 0 or consumer["state"] == "failed"
        return consumer["state"] if is_final else None

    return wait_until(find_final_state, 30, "delivery or refusal")
