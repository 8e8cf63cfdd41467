"""metadata-1 (H12): a node pauses in the handlers of several changes. Their clients close the
connections, repeat each change on another node, and then reverse it.

Each attempt pauses a new process after another delay. --control omits the first requests.
"""

import json
import signal
import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, create_connection, run_reproduction, send_checked

DELAYS_MILLIS = (8, 14, 5, 25)
HEADERS = {"Content-Type": "application/json"}
SETTINGS = "/listings/_settings"
CONSUMER = "/_feed/billing"
# Each entry has a request, and the request that reverses it.
CHANGES = (
    (("PUT", "/drafts", {}), ("DELETE", "/drafts")),
    (("PUT", CONSUMER, {"index": "other"}), ("DELETE", CONSUMER)),
    (("PUT", SETTINGS, {"refresh_interval": "9s"}), ("PUT", SETTINGS, {"refresh_interval": "2s"})),
    (("PUT", "/third/_alias/live", {}), ("DELETE", "/third/_alias/live")),
)


def main() -> str | None:
    with FaultCluster(3) as cluster:
        url, paused = cluster.urls[0], cluster.nodes[2]
        for name in ("listings", "other", "third"):
            send_checked(url, "PUT", f"/{name}")
        for delay_millis in DELAYS_MILLIS:
            cluster.kill(paused)
            cluster.restart(paused)
            cluster.wait_for_green()
            connections = []
            for (method, path, body), _ in () if CONTROL else CHANGES:
                connections.append(create_connection(paused["url"]))
                connections[-1].request(method, path, json.dumps(body), HEADERS)
            time.sleep(delay_millis / 1000)
            cluster.send_signal(paused, signal.SIGSTOP)
            expected = {}
            try:
                time.sleep(6)
                for connection in connections:
                    connection.close()
                for change, reversal in CHANGES:
                    try_request(url, *change)
                    send_checked(url, *reversal)
                    expected[change[1]] = try_request(url, "GET", change[1])
            finally:
                cluster.send_signal(paused, signal.SIGCONT)
            time.sleep(3)
            failures = [
                f"{path} answers {str(actual)[:120]} instead of {str(response)[:60]}"
                for path, response in expected.items()
                if (actual := try_request(url, "GET", path)) != response and actual[0] == 200
            ]
            print(f"{delay_millis} ms: {len(failures)} changes applied", flush=True)
            if failures:
                return "; ".join(failures)
    return None


if __name__ == "__main__":
    run_reproduction(main)
