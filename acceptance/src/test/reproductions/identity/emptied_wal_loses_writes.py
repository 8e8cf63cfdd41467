"""identity-5 (R6, S1): a sole node starts with an emptied `log/wal`, and lacks acknowledged writes.

--control leaves the file intact.
"""

from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        path = "/listings/_doc/L1"
        call_checked(node.url, "PUT", "/listings")
        node.stop()
        node.start().wait_for_port()
        call_checked(node.url, "PUT", path, {"price": 1})
        node.kill()
        if not CONTROL:
            (node.data_directory / "log" / "wal").write_bytes(b"")
        node.start()
        wait_until(
            lambda: not node.is_running() or call_api(node.url, "GET", path)[0] < 500,
            120,
            "answer to a get, or refused start",
        )
        if not node.is_running():
            print(node.read_log()[-400:])
        elif call_api(node.url, "GET", path)[0] == 404:
            return "the node started, and an acknowledged write gets 404"
        return None


run_reproduction(main)
