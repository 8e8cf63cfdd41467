"""H3, docs/runbook.md#a-task-does-not-advance: a rollover that waits for disk space says
`building`.

Another program fills a voter's disk to under 768 MiB during the build, which is then discarded. The
task must show the phase `waiting_for_disk_space`. --control fills the disk before the rollover.
Needs unshare.
"""

import time

from core_support import SmallDisks, enter_mount_namespace, load_documents, log_progress

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main() -> str | None:
    enter_mount_namespace()
    with (
        Cluster(1, memory="2gb", cores=2) as cluster,
        SmallDisks(cluster, cluster.nodes, 4096) as disks,
    ):
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        title = " ".join(f"word{number}" for number in range(150))
        for start in range(0, 150_000, 2000):
            documents = [(f"L{start + each}", {"title": title}) for each in range(2000)]
            load_documents(url, "listings", documents)
        if CONTROL:
            disks.set_usable_space(node, 600)
            time.sleep(2)
        task_id = send_checked(url, "POST", "/listings/_rollover", {})["task"]

        def get_progress() -> dict:
            return send_checked(url, "GET", f"/_tasks/{task_id}")["progress"]

        if not CONTROL:
            wait_until(lambda: get_progress()["percent"] > 0, 30, "progress")
            disks.set_usable_space(node, 600)
        time.sleep(10)
        first_progress = get_progress()
        time.sleep(15)
        progress = get_progress()
        log_progress((first_progress, progress))
        if progress["percent"] >= 90:
            raise RuntimeError("the build ended before the disk was filled")
        disks.resize_disk(node, 4096)
        wait_until(lambda: get_progress()["phase"] == "done", 120, "completion")
        if progress["phase"] != "waiting_for_disk_space":
            return f"with 600 MiB of usable space, the task stayed at {progress} for 25 s"
    return None


run_reproduction(main)
