"""A replica must accept writes again after one failed write or fsync in a flush (R15, R2).

OPERATION is WRITE, SYNC or NAME_CHANGE, and FILE a part of the path. --control injects no error.
"""

import errno
import itertools
import os
import time
from pathlib import Path

from core_support import (
    FaultInjector,
    generate_text,
    get_health,
    log_progress,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1gb", cores=3, executable=executable) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        injector = FaultInjector(cluster, node)
        cluster.wait_for_green()
        body = {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", body)
        cluster.wait_for_green()
        if not CONTROL:
            operation = getattr(FaultInjector, os.environ.get("OPERATION", "WRITE"))
            path_substring = os.environ.get("FILE", ".sst")
            injector.set_rule(operation, FaultInjector.FAIL, path_substring, errno.EIO, count=1)
        saved_count, deadline, last_status = 0, time.monotonic() + 50, None
        for number in itertools.count():
            status, response = try_request(
                url, "PUT", f"/listings/_doc/L{number}?timeout=2s", {"text": generate_text(500_000)}
            )
            saved_count += status == 201
            if status != last_status:
                log_progress(f"{number}: {status} {injector.get_hit_count()} {str(response)[:200]}")
            last_status = status
            if saved_count == 300 or time.monotonic() > deadline:
                break
        log_progress(f"{injector.get_hit_count()} errors; {saved_count} writes; {get_health(url)}")
        for line in Path(cluster.log.name).read_text(errors="replace").splitlines():
            if "ERROR" in line or "RocksDBException" in line or "injected" in line:
                print(line[:260])
        if saved_count < 300:
            return f"50 s after one I/O error, a write has status {status}; {get_health(url)}"
        cluster.kill(node)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "POST", "/listings/_refresh")
        count = send_checked(url, "GET", "/listings/_count")["count"]
        return f"{count} of {saved_count} documents exist" if count < saved_count else None


run_reproduction(main)
