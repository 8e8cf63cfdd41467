"""C8: rows that an index refuses with 409 index_restoring_exception count as "unchanged", and are
never loaded.

A file without ids is loaded while `cedarline restore` of the index is still running; a proxy delays
the restore. The load exits with 0, and has written no row. --control lets the restore finish first.
"""

import subprocess
import threading

from clients_support import COMMAND_ENVIRONMENT, run_load, start_http_proxy

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 1000


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url, backup = cluster.urls[0], str(cluster.directory / "backup")
        send_checked(url, "PUT", "/listings/_doc/old", {"title": "sofa", "price": 1})
        subprocess.run(
            ["bin/cedarline", "backup", backup, "--url", url],
            check=True,
            capture_output=True,
            env=COMMAND_ENVIRONMENT,
        )
        send_checked(url, "DELETE", "/listings")
        file = cluster.directory / "new-listings.csv"
        file.write_text("title,price\n" + "".join(f"lamp {i},{i}\n" for i in range(ROW_COUNT)))

        restore_is_running, restore_may_finish = threading.Event(), threading.Event()

        def delay_pages(_, path):
            if "/_page" in path:
                restore_is_running.set()
                restore_may_finish.wait(55)

        proxy_url = start_http_proxy(BASE_PORT + 90, url, delay_pages)
        with subprocess.Popen(
            ["bin/cedarline", "restore", backup, "--url", proxy_url],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=COMMAND_ENVIRONMENT,
        ) as restore:
            if not restore_is_running.wait(100):
                raise TimeoutError("the restore sent no page")
            if CONTROL:
                restore_may_finish.set()
                restore.wait()
            exit_code, output = run_load(cluster, url, file, "listings", "--append")
            restore_may_finish.set()
        if restore.returncode:
            raise RuntimeError(f"restore exited with {restore.returncode}")
        send_checked(url, "POST", "/listings/_refresh")
        loaded_count = send_checked(url, "GET", "/listings/_count")["count"] - 1
        if exit_code == 0 and loaded_count != ROW_COUNT:
            return (
                f"load exited with 0, but the index has {loaded_count} of {ROW_COUNT} rows: "
                f"{output.splitlines()[-1]}"
            )


run_reproduction(main)
