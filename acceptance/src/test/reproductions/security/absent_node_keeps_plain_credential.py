"""core-102 (A7, docs/security.md#limits): after the encryption of sink credentials, "each node
erases the plain text from its files". A node that was down when the credential was set, and that
receives its log entry only after the cluster was secured, keeps the plain text.

--control keeps that node running while the credential is set.
"""

import os
import time

from operations_support import Deployment, call_checked, wait_for_green

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until


def main():
    secret = f"cdl_{os.urandom(16).hex()}"
    sink_url = f"https://127.0.0.1:{BASE_PORT + 20}"
    sink = {"type": "queue", "url": sink_url, "topic": "pricing", "api_key": secret}
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {})
        wait_for_green(nodes)
        if not CONTROL:
            nodes[2].stop()
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        for node in nodes:
            node.stop()
        deployment.enable_security([node.name for node in nodes])
        for node in nodes:
            node.options += ["--security", str(deployment.secrets_directory / "nodes" / node.name)]
            node.start()
        wait_for_green(nodes)
        state_files = [node.data_directory / "metadata" / "cluster-state" for node in nodes]
        wait_until(
            lambda: all(secret.encode() not in path.read_bytes() for path in state_files),
            30,
            "encryption",
        )
        time.sleep(10)
        wait_until(
            lambda: (
                not any(path.with_name("unerased-credentials").exists() for path in state_files)
            ),
            60,
            "erasure",
        )
        for node in nodes:
            node.stop()
        plain_files = [
            path.relative_to(deployment.directory)
            for node in nodes
            for path in node.data_directory.rglob("*")
            if path.is_file() and secret.encode() in path.read_bytes()
        ]
        print("files with the credential:", *plain_files)
        names = sorted({path.parts[0] for path in plain_files})
        return f"{names} keep the credential as plain text, without a marker" if names else None


run_reproduction(main)
