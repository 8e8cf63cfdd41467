"""O6, H10: if each member of an alias has its own backup, the first one restored takes the writes.

listings-1 has alias listings without a flag; listings-2 is its write index, and has a consumer.
Each is backed up with --index, and they are restored in that order.
--control uses one backup of both.
"""

import subprocess

from clients_support import read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
INDICES = ("listings-1", "listings-2")


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]

        def run_command(command, backup_name, index):
            arguments = [cluster.directory / backup_name, f"--url={url}", f"--index={index}"]
            subprocess.run(["bin/cedarline", command, *arguments], check=True)

        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", {"aliases": {"listings": {"is_write_index": True}}})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        for name in ["listings"] if CONTROL else INDICES:
            run_command("backup", name, name)
        for path in ("_feed/pricing", *INDICES):
            send_checked(url, "DELETE", f"/{path}")
        for index in INDICES:
            run_command("restore", "listings" if CONTROL else index, index)
        send_checked(url, "POST", "/_feed/pricing/_resume")
        index = send_checked(url, "PUT", "/listings/_doc/a", {"price": 1})["_index"]
        if not read_feed(url, "pricing"):
            return f"a write to the alias went to {index}, and consumer pricing has no event"


run_reproduction(main)
