"""A shard must accept writes again after one failed flush during its split (R15, H3, R2).

The children of a split start from an export of the parent's store, which flushes it. SKIP is the
number of table writes that succeed first. --control injects no error.
"""

import errno
import os
import threading
import time
from pathlib import Path

from core_support import FaultInjector, get_health, load_documents, log_progress, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

TIMEOUT_SECONDS = 70


def write_documents(url: str, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try_request(url, "PUT", "/listings/_doc/L2?timeout=1s", {"price": 2})


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1gb", cores=3, executable=executable) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        injector = FaultInjector(cluster, node)
        cluster.wait_for_green()
        settings = {"number_of_replicas": 0, "number_of_shards": 1}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        load_documents(url, "listings", [(f"L{each}", {"price": each}) for each in range(200)])
        for _ in range(4):
            threading.Thread(target=write_documents, args=(url, 5), daemon=True).start()
        if not CONTROL:
            skip_count = int(os.environ.get("SKIP", 1))
            injector.set_rule(injector.WRITE, injector.FAIL, ".sst", errno.EIO, skip_count, 1)
        task = send_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 2})["task"]

        def write_document() -> int:
            return try_request(url, "PUT", "/listings/_doc/L1?timeout=2s", {"price": 1})[0]

        def has_recovered() -> bool:
            status = write_document()
            return status == 200 and try_request(url, "GET", f"/_tasks/{task}")[1].get("completed")

        try:
            wait_until(has_recovered, TIMEOUT_SECONDS, "completed reshard")
            return None
        except TimeoutError as error:
            return (
                f"after one I/O error, {error}; a write gets {write_document()}; {get_health(url)}"
            )
        finally:
            log_progress(f"{injector.get_hit_count()} injected errors")
            lines = Path(cluster.log.name).read_text(errors="replace").splitlines()
            for line in [each for each in lines if "ERROR" in each or "at io.cedarline" in each][
                :30
            ]:
                print(line[:260])


run_reproduction(main)
