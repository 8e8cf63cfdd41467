"""O6, B2: restoring the indices of an alias one at a time, into a cluster without them, makes the
old index the write index.

Writes to the alias are then saved in the old index, and the alias's restored consumer never gets
them.
--control restores both indices with one command.
"""

import subprocess

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]

        def run_command(name, *options):
            subprocess.run(
                [
                    "bin/cedarline",
                    name,
                    str(cluster.directory / "backup"),
                    f"--url={url}",
                    *options,
                ],
                check=True,
            )

        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", {"aliases": {"listings": {"is_write_index": True}}})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        assert send_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})["_index"] == "listings-2"
        run_command("backup")
        send_checked(url, "DELETE", "/_feed/pricing")
        send_checked(url, "DELETE", "/listings-1,listings-2")
        for names in ["listings-1,listings-2"] if CONTROL else ["listings-1", "listings-2"]:
            run_command("restore", f"--index={names}")
        send_checked(url, "POST", "/_feed/pricing/_resume")
        document_count = send_checked(url, "GET", "/listings/_count")["count"]
        index_name = send_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})["_index"]
        if index_name != "listings-2" or document_count != 1:
            status = send_checked(url, "GET", "/_feed/pricing")
            return (
                f"the alias has {document_count} of 1 documents, and its write went to "
                f"{index_name}; "
                f"the consumer is {status['state']} with lag_events {status['lag_events']}"
            )


run_reproduction(main)
