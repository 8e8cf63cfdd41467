"""R9: a second process with a live node's name ends that node while one of its links is tunneled.

The link between n0 and n1 is cut, and n1 answers n0 through n2. A process named n1 then starts with
an empty directory at another address. With --one-seed, its only seed is n0. --control
cuts no link.
"""

import sys
import time

from history_support import FaultCluster, try_request

from cluster import BASE_PORT, CONTROL, Network, run_reproduction, send_checked, wait_until


def main() -> str | None:
    with FaultCluster(3) as cluster:
        network, url, original = Network(cluster), cluster.urls[0], cluster.nodes[1]
        for index, replica_count in (("listings", 2), ("single", 0)):
            settings = {"number_of_shards": 3, "number_of_replicas": replica_count}
            send_checked(url, "PUT", f"/{index}", {"settings": settings})
            for number in range(30):
                send_checked(url, "PUT", f"/{index}/_doc/{number}", {})
        cluster.wait_for_green()
        if not CONTROL:
            network.set_links([(0, 1)], network.RESETTING)
            wait_until(
                lambda: (
                    "[n0] reaches nodes [n1]" in str(try_request(url, "GET", "/_cluster/health"))
                ),
                30,
                "tunnel",
            )
        command = original["command"][:-2]  # Without the proxy's --publish-host.
        for option, value in {
            "--data": cluster.directory / "duplicate",
            "--port": BASE_PORT + 40,
            "--transport-port": BASE_PORT + 41,
        }.items():
            command[command.index(option) + 1] = str(value)
        # The proxies identify a link by node names, so the duplicate connects directly.
        seeds_index = command.index("--seeds") + 1
        command[seeds_index] = command[seeds_index].replace(network.PROXY_HOST, "127.0.0.1")
        if "--one-seed" in sys.argv:
            command[seeds_index] = command[seeds_index].split(",")[0]
        duplicate = {"command": command, "log_file": cluster.directory / "duplicate.log"}
        cluster.restart(duplicate)
        wait_until(
            lambda: any(each["process"].poll() for each in (original, duplicate)), 60, "exit"
        )
        time.sleep(12)
        print("exit code of the duplicate:", duplicate["process"].poll())
        print(try_request(url, "GET", "/_cluster/health"))
        print(try_request(url, "GET", "/single/_count"))
        if exit_code := original["process"].poll():
            with open(original["log_file"]) as log:
                print(log.read()[-900:])
            return f"the live n1 exited with {exit_code}"
        return None


run_reproduction(main)
