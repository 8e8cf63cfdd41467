"""cluster-15 (--url: "A node that does not respond is skipped"): after a dead first URL, a command
uses whichever other URL reacts first, even with a closed connection or as an empty node.

Five nodes; n3 and n4 are killed. --url lists n3, the three healthy nodes, and last a port forwarder
of n4, which accepts and closes connections. With --empty-node, the last is a node that has not
joined. --control omits the last URL. CEDARLINE selects the command's executable.
"""

import os
import socket
import sys
import threading

from operations_support import CURRENT_EXECUTABLE, Deployment, run_command

from cluster import BASE_PORT, CONTROL, run_reproduction

RUN_COUNT = 10


def close_connections(listener: socket.socket) -> None:
    while True:
        listener.accept()[0].close()


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(5)
        nodes[3].kill()
        nodes[4].kill()
        urls = [node.url for node in [nodes[3], *nodes[:3]]]
        if "--empty-node" in sys.argv:
            urls.append(deployment.add_node("n5", 5, {"n3": 3}).start().wait_for_port().url)
        elif not CONTROL:
            listener = socket.create_server(("127.0.0.1", BASE_PORT + 20))
            threading.Thread(target=close_connections, args=(listener,), daemon=True).start()
            urls.append(f"http://127.0.0.1:{BASE_PORT + 20}")
        executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
        results = [
            run_command("cluster", "feature-level", "--url", ",".join(urls), executable=executable)
            for _ in range(RUN_COUNT)
        ]
        failures = [output for exit_code, output in results if exit_code]
        return f"{len(failures)} of {RUN_COUNT} commands fail: {failures[0]}" if failures else None


run_reproduction(main)
