"""J39 (A7): a data directory holds a sink's API key in plain text.

--control creates a consumer without a sink.
"""

from pathlib import Path

from limits_support import SecureClient

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1200mb", cores=2, options=["--secure"]) as cluster:
        client = SecureClient(cluster)
        key = (client.security_directory / "queue-writer.apikey").read_text().strip()
        sink = {"type": "queue", "url": cluster.queue["url"], "topic": "audit", "api_key": key}
        consumer = {"index": "listings", **({} if CONTROL else {"sink": sink})}
        client.send_request(client.admin, "PUT", "/listings/_doc/1", {"title": "lamp"})
        status, response = client.send_request(client.admin, "PUT", "/_feed/audit", consumer)
        if status != 200:
            raise RuntimeError(f"cannot create the consumer: {status} {response}")
        cluster.kill(cluster.nodes[0])
        files = filter(Path.is_file, Path(cluster.nodes[0]["data_directory"]).rglob("*"))
        if names := [file.name for file in files if key.encode() in file.read_bytes()]:
            return f"the sink's API key is plain text in {names}"


run_reproduction(main)
