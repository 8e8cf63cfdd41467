"""core-31 (docs/housekeeping.md#tasks): on a healthy cluster, a write with a new dynamic field gets
503 no_quorum_exception at the switch of a rollover.

--control writes only mapped fields. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import random
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
ROUND_COUNT, WRITER_COUNT, WRITES_PER_WRITER = 4, 32, 30


def write_fields(url: str, index: str, writer: int, rollover: Future) -> list[str]:
    """Writes until rollover is done, and returns the errors."""
    errors = []
    for number in range(WRITES_PER_WRITER):
        if rollover.done():
            break
        document = {"price" if CONTROL else f"attribute_{writer}_{number}": 1}
        status, body = send_request(url, "PUT", f"/{index}/_doc/{writer}-{number}", document)
        if status != 201:
            errors.append(f"{status} {body['error']['reason']}")
        time.sleep(random.random() * 0.3)
    return errors


def main() -> str | None:
    errors = []
    with Cluster(3, executable=EXECUTABLE) as cluster, ThreadPoolExecutor(WRITER_COUNT + 1) as pool:
        url = cluster.urls[0]
        for index in (f"listings-{number}" for number in range(ROUND_COUNT)):
            send_checked(url, "PUT", f"/{index}", {"settings": {"number_of_shards": 8}})
            send_checked(url, "PUT", f"/{index}/_doc/first", {"price": 1})
            rollover = pool.submit(cluster.run_task, f"/{index}/_rollover", {})
            writers = [
                pool.submit(write_fields, url, index, writer, rollover)
                for writer in range(WRITER_COUNT)
            ]
            errors += [error for writer in writers for error in writer.result()]
            rollover.result()
    return (
        f"{len(errors)} writes failed in {ROUND_COUNT} rollovers: {errors[0]}" if errors else None
    )


if __name__ == "__main__":
    run_reproduction(main)
