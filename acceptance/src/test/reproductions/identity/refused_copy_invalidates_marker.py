"""R1, R4: a refused start on an old copy makes the current disk suspect, and `trust-disk` then
calls that disk old.

n2 has moved to another path. Its former service starts twice at the old path, and is refused each
time. Later n1 is down and n2's process restarts on its current disk. The control leaves out the
refused starts.
"""

import shutil

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = first, second, third = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        wait_for_green(nodes)
        third.stop()
        former = deployment.add_node("n2", third.slot, third.seeds, "former")
        former.data_directory, third.data_directory = (
            third.data_directory,
            deployment.directory / "larger-volume",
        )
        shutil.copytree(former.data_directory, third.data_directory)
        third.start()
        wait_for_green(nodes)

        for _ in range(0 if CONTROL else 2):
            print("exit code at the former path:", former.start().process.wait(90))
        wait_for_green(nodes)
        second.kill()
        call_checked(first.url, "PUT", "/listings/_doc/saved?timeout=30s", {"price": 1})
        third.kill()
        third.start().wait_for_port()
        status = call_api(first.url, "PUT", "/listings/_doc/later?timeout=15s", {"price": 2})[0]
        if status >= 300:
            health = get_health(first)["status"]
            return (
                f"a write gets {status} and health is {health}, although n0 and n2 run on "
                "current disks; "
                f"trust-disk: {call_api(third.url, 'POST', '/_nodes/n2/_trust_disk')}"
            )


run_reproduction(main)
