"""clients-93 (C7, O7): --restart of a CSV file without ids that release 0.2.0 has loaded always
fails if 5,000 of its documents exceed 100 MiB in one shard.

--control has short rows. CEDARLINE selects the second loader.
"""

import os

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 5000


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings", mappings={"dynamic": False})
        description = "lamp " * (10 if CONTROL else 4400)
        file.write_text("lot,text\n" + "".join(f"{i},{description}\n" for i in range(ROW_COUNT)))
        previous = os.environ["PREVIOUS_CEDARLINE"]
        assert load_new_rows(cluster, url, file, "listings", executable=previous) == 0
        with file.open("a") as output:
            output.write(f"{ROW_COUNT},desk\n")
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        options = ["--restart", "--retry-timeout=3s"]
        exit_code = load_new_rows(cluster, url, file, "listings", *options, executable=loader)
        count = send_checked(url, "GET", "/listings/_count")["count"]
        if exit_code or count != ROW_COUNT + 1:
            return f"exit code {exit_code}, and {count} documents for {ROW_COUNT + 1} rows"
        return None


run_reproduction(main)
