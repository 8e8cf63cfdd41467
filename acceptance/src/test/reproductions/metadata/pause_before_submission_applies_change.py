"""metadata-1 (H12): a node pauses between its check of a DELETE's connection and the submission, so
that the abandoned request removes the index's replacement.

Each attempt pauses a new process after another delay. --control omits the first request.
"""

import signal
import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, create_connection, run_reproduction, send_checked

DELAYS_MILLIS = (3, 4, 5, 6, 7, 8, 10, 12)


def main() -> str | None:
    with FaultCluster(3) as cluster:
        url, paused = cluster.urls[0], cluster.nodes[2]
        send_checked(url, "PUT", "/listings")
        for delay_millis in DELAYS_MILLIS:
            cluster.kill(paused)
            cluster.restart(paused)
            cluster.wait_for_green()
            connection = create_connection(paused["url"])
            if not CONTROL:
                connection.request("DELETE", "/listings")
            time.sleep(delay_millis / 1000)
            cluster.send_signal(paused, signal.SIGSTOP)
            try:
                time.sleep(10)
                connection.close()
                send_checked(url, "DELETE", "/listings?ignore_unavailable=true")
                send_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
            finally:
                cluster.send_signal(paused, signal.SIGCONT)
            time.sleep(5)
            if try_request(url, "GET", "/listings/_doc/L1")[0] == 404:
                return f"with a pause after {delay_millis} ms, a saved document gets 404"
    return None


run_reproduction(main)
