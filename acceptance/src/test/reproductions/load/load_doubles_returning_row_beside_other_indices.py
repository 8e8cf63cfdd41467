"""clients-108 (C7): clients-81 remains if the file was loaded into three other indices after its
last load into the restored index's original.

--control has two other indices. CEDARLINE selects the loader.
"""

import os
import subprocess

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")

        def load_content(content, index="listings"):
            file.write_text(content)
            assert load_new_rows(cluster, url, file, index, "--restart", executable=loader) == 0

        create_index(url, "listings")
        load_content("title,price\nlamp,1\ndesk,2\n")
        arguments = [cluster.directory / "backup", f"--url={url}"]
        subprocess.run(["bin/cedarline", "backup", *arguments], check=True)
        send_checked(url, "DELETE", "/_feed/listings")
        send_checked(url, "DELETE", "/listings")
        subprocess.run(["bin/cedarline", "restore", *arguments], check=True)
        load_content("title,price\nlamp,1\n")
        for number in range(2 if CONTROL else 3):
            create_index(url, f"staging-{number}")
            load_content("title,price\nlamp,1\n", f"staging-{number}")
        load_content("price,title\n1,lamp\n2,desk\n")
        count = send_checked(url, "GET", "/listings/_count")["count"]
        return None if count == 2 else f"2 rows have {count} documents"


run_reproduction(main)
