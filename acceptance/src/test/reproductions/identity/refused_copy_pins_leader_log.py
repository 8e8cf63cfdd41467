"""A copy that once did not fit is retried forever with the same stale export, which pins the
leader's log (R14, R15).

A follower is down until the others have trimmed the entries that it lacks. A consumer then falls
behind. The follower returns with ample space for the shard, but not for the backlog, and refuses
the copy. The consumer is then deleted, so a new copy would be small. With --control, the consumer
is deleted before the follower returns. Needs unshare.
"""

import time
from pathlib import Path

from core_support import (
    SmallDisks,
    disable_log_retention,
    enter_mount_namespace,
    get_health,
    load_documents,
    log_progress,
    measure_directory,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

USABLE_MIB = 560
BACKLOG_MIB = 620
RECOVERY_TIMEOUT_SECONDS = 120


def main():
    enter_mount_namespace()
    with Cluster(3, memory="3gb") as cluster, SmallDisks(cluster, cluster.nodes[2:], 4096) as disks:
        url, follower = cluster.urls[0], cluster.nodes[2]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"feed.retention_bytes": "1mb"}, "mappings": {"dynamic": False}},
        )
        cluster.wait_for_green()

        def write_log(size_mib):
            for number in range(size_mib // 2):  # Each edit logs its new and its previous source.
                load_documents(
                    url,
                    "listings",
                    [(f"L{each}", {"text": f"{number:03} " * (1 << 15)}) for each in range(8)],
                )

        def measure_logs():
            return [
                measure_directory(Path(each["data_directory"], "log/segments"))
                for each in cluster.nodes[:2]
            ]

        def list_copy_errors():
            return [
                line
                for line in (cluster.directory / "launcher.log").read_text().splitlines()
                if "the copy of" in line
            ]

        write_log(60)
        time.sleep(8)  # The node builds its reserve files.
        disks.set_usable_space(follower, USABLE_MIB)
        cluster.kill(follower)
        write_log(60)
        wait_until(lambda: max(measure_logs()) < 30, 120, "trim of the logs")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_log(BACKLOG_MIB)
        if CONTROL:
            send_checked(url, "DELETE", "/_feed/audit")
            wait_until(lambda: max(measure_logs()) < 30, 120, "trim of the backlog")
            cluster.restart(follower)
        else:
            cluster.restart(follower)
            wait_until(
                lambda: list_copy_errors() or get_health(url)[0] == "green", 60, "attempt to copy"
            )
            send_checked(url, "DELETE", "/_feed/audit")
        log_progress(f"the consumer is deleted; logs in MiB: {measure_logs()}")
        write_log(100)
        try:
            wait_until(
                lambda: get_health(url)[0] == "green" and max(measure_logs()) < 50,
                RECOVERY_TIMEOUT_SECONDS,
                "recovery",
            )
            return None
        except TimeoutError:
            exports = [
                measure_directory(Path(each["data_directory"], "replication/outgoing"))
                for each in cluster.nodes[:2]
            ]
            return (
                f"{RECOVERY_TIMEOUT_SECONDS} s after the backlog was released, health is "
                f"{get_health(url)}; on n0 and n1, logs hold "
                f"{measure_logs()} MiB and exports {exports} MiB; {len(list_copy_errors())} "
                "failed copies, "
                f"the last: {list_copy_errors()[-1:]}"
            )


disable_log_retention()
run_reproduction(main)
