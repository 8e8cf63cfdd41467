"""operations-61 (F1, F15, B2): a push consumer is created on an index whose restore was
interrupted. The repeated restore deletes it without a message, and its sink gets no later write.

--control creates the consumer on the unfinished index too, but the first restore is only paused.
"""

import signal
import time

from feed_support import Sink
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    start_command,
    write_documents,
)

from cluster import BASE_PORT, CONTROL, run_reproduction

WRITE_COUNT = 20


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        sink = Sink(BASE_PORT + 20)
        call_checked(url, "PUT", "/listings", {})
        write_documents(url, "listings", ((f"L{n}", {"price": n}) for n in range(20000)))
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", url)
        arguments = ["restore", directory, "--url", url, "--as", "listings-2", "--threads", 1]
        process = start_command(*arguments)
        consumer = {
            "index": "listings-2",
            "sink": {"type": "queue", "url": sink.url, "topic": "pricing"},
        }
        while (status := call_api(url, "PUT", "/_feed/pricing", consumer)[0]) != 200:
            if process.poll() is not None:
                raise RuntimeError(f"restore ended first; the consumer's PUT got {status}")
            time.sleep(0.005)
        process.send_signal(signal.SIGSTOP)
        try:
            if call_api(url, "GET", "/listings-2/_doc/L1")[0] != 409:
                raise RuntimeError("the restore finished before the consumer was created")
        finally:
            process.send_signal(signal.SIGCONT if CONTROL else signal.SIGKILL)
        output = finish_command(process)[1]
        if not CONTROL:
            exit_code, output = finish_command(start_command(*arguments))
            if exit_code != 0 and "pricing" in output:
                return None
        print(output)
        write_documents(url, "listings-2", ((f"N{n}", {}) for n in range(WRITE_COUNT)))
        deadline = time.monotonic() + 15
        while len(sink.event_ids) < WRITE_COUNT and time.monotonic() < deadline:
            time.sleep(0.2)
        if len(sink.event_ids) < WRITE_COUNT:
            return (
                f"the sink has {len(sink.event_ids)} of {WRITE_COUNT} writes that began after the "
                "consumer's 200; GET /_feed/pricing gets "
                f"{call_api(url, 'GET', '/_feed/pricing')[0]}"
            )


if __name__ == "__main__":
    run_reproduction(main)
