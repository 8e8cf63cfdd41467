"""operations-62 (H12, A7): the raise of the feature level is acknowledged without a fence. A node
that was paused during the raise stores a later sink credential in plain text.

--control resumes the node 3 s before the requests.
"""

import json
import os
import signal
import time

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, wait_for_green

from cluster import BASE_PORT, CONTROL, create_connection, create_default_headers, run_reproduction

CONSUMER_COUNT = 4


def create_sink(api_key):
    url = f"https://127.0.0.1:{BASE_PORT + 20}"
    return {"type": "queue", "url": url, "topic": "pricing", "api_key": api_key}


def main():
    with Deployment() as deployment:
        deployment.enable_security(["n0", "n1", "n2"])
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_3_0"])
        call_checked(nodes[0].url, "PUT", "/listings", {})
        call_checked(nodes[0].url, "PUT", "/listings/_doc/L1", {"stock": 1})
        for number in range(CONSUMER_COUNT):
            body = {"index": "listings", "sink": create_sink("cdl_former")}
            call_checked(nodes[0].url, "PUT", f"/_feed/pricing-{number}", body)
        for node in nodes:
            node.stop()
            node.executable = CURRENT_EXECUTABLE
            node.start()
            wait_for_green(nodes)
        rows = call_checked(nodes[0].url, "GET", "/_cat/nodes?format=json")
        leader_name = next(row["name"] for row in rows if row["cluster_manager"] == "*")
        leader = next(node for node in nodes if node.name == leader_name)
        follower = next(node for node in nodes if node is not leader)
        headers = create_default_headers(follower.url)
        connections = [create_connection(follower.url) for _ in range(CONSUMER_COUNT)]
        for number, connection in enumerate(connections):
            body = json.dumps(create_sink("cdl_former"))
            connection.request("PUT", f"/_feed/pricing-{number}/_sink", body, headers)
            response = connection.getresponse()
            if response.status != 200:
                raise RuntimeError(f"PUT _sink at level 2 got {response.status}: {response.read()}")
            response.read()
        secrets = [f"cdl_{os.urandom(16).hex()}" for _ in connections]
        follower.process.send_signal(signal.SIGSTOP)
        try:
            start_time = time.monotonic()
            level = call_checked(leader.url, "PUT", "/_cluster/feature_level?level=3")["level"]
            print(f"level {level} acknowledged after {time.monotonic() - start_time:.1f} s")
            if CONTROL:
                follower.process.send_signal(signal.SIGCONT)
                time.sleep(3)
            for number, connection in enumerate(connections):
                body = json.dumps(create_sink(secrets[number]))
                connection.request("PUT", f"/_feed/pricing-{number}/_sink", body, headers)
        finally:
            follower.process.send_signal(signal.SIGCONT)
        statuses = [connection.getresponse().status for connection in connections]
        time.sleep(2)
        files = [path for path in leader.data_directory.rglob("*") if path.is_file()]
        plain_files_by_secret = {}
        for path in files:
            content = path.read_bytes() if path.exists() else b""
            for secret in secrets:
                if secret.encode() in content:
                    relative_path = str(path.relative_to(leader.data_directory))
                    plain_files_by_secret.setdefault(secret, []).append(relative_path)
        print("statuses:", statuses)
        if plain_files_by_secret:
            return (
                f"{len(plain_files_by_secret)} of {CONSUMER_COUNT} credentials that were sent "
                f"after the raise are plain text in {next(iter(plain_files_by_secret.values()))}"
            )


if __name__ == "__main__":
    run_reproduction(main)
