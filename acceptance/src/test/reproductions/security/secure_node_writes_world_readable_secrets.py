"""With the usual umask 022, a secured node stores sink credentials and password hashes in
world-readable files (A7).

The script also checks that a backup is private and has no secret. The control uses umask 077, as
the systemd unit does.
"""

import gzip
import os
import stat
import subprocess

from limits_support import SecureClient

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def is_world_readable(path, root):
    """Considers path and its parent directories below root."""
    parents = [root / parent for parent in path.relative_to(root).parents][:-1]
    return bool(path.stat().st_mode & stat.S_IROTH) and all(
        parent.stat().st_mode & stat.S_IXOTH for parent in parents
    )


def main():
    os.umask(0o077 if CONTROL else 0o022)
    with Cluster(1, memory="1200mb", cores=2, options=["--secure"]) as cluster:
        client = SecureClient(cluster)
        sink_key = (client.security_directory / "queue-writer.apikey").read_text().strip()
        client.send_request(client.admin, "PUT", "/listings/_doc/1", {"title": "lamp"})
        status, response = client.send_request(
            client.admin,
            "PUT",
            "/_feed/audit",
            {
                "index": "listings",
                "sink": {
                    "type": "queue",
                    "url": cluster.queue["url"],
                    "topic": "audit",
                    "api_key": sink_key,
                },
            },
        )
        if status != 200:
            raise RuntimeError(f"cannot create the consumer: {status} {response}")
        subprocess.run(
            [
                "bin/cedarline",
                "backup",
                "--url",
                cluster.urls[0],
                "--ca-certificate",
                client.security_directory / "ca.crt",
                "--api-key-file",
                client.security_directory / "admin.apikey",
                cluster.directory / "backup",
            ],
            check=True,
            capture_output=True,
        )
        exposed_paths = []
        for path in sorted(filter(os.path.isfile, cluster.directory.rglob("*"))):
            content = path.read_bytes()
            has_key = sink_key.encode() in (
                gzip.decompress(content) if path.suffix == ".gz" else content
            )
            is_public = is_world_readable(path, cluster.directory)
            if (
                (has_key or is_public)
                if path.is_relative_to(cluster.directory / "backup")
                else (has_key and is_public)
            ):
                exposed_paths.append(str(path.relative_to(cluster.directory)))
        return (
            f"these files expose the sink's API key or a backup: {exposed_paths}"
            if exposed_paths
            else None
        )


run_reproduction(main)
