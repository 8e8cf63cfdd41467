"""clients-81 (C7): after a restore, a row that one load lacks returns with reordered columns, and
is doubled.

--control omits the restore.
"""

import subprocess

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"
        create_index(url, "listings")
        contents = [
            "title,price\nlamp,1\ndesk,2\n",
            "title,price\nlamp,1\n",
            "price,title\n1,lamp\n2,desk\n",
        ]
        for step, content in enumerate(contents):
            if step == 1 and not CONTROL:
                arguments = [cluster.directory / "backup", f"--url={url}"]
                subprocess.run(["bin/cedarline", "backup", *arguments], check=True)
                send_checked(url, "DELETE", "/_feed/listings")
                send_checked(url, "DELETE", "/listings")
                subprocess.run(["bin/cedarline", "restore", *arguments], check=True)
            file.write_text(content)
            assert load_new_rows(cluster, url, file, "listings", "--restart") == 0
        if (count := send_checked(url, "GET", "/listings/_count")["count"]) != 2:
            return f"2 rows have {count} documents"


run_reproduction(main)
