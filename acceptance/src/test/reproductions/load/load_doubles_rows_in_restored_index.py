"""C7: after a backup and restore, a repeated load doubles each row that has kept an earlier id,
although the state directory, the path, the content and the command are unchanged.

A file without ids has one date that is rejected. It is loaded again with --restart and
--date-format, which adds only that row. The index is restored, and the second command is repeated.
With --respelled, the second load instead has 12.5 for 12.50, and no option.
--control omits the restore. --previous uses the loader of PREVIOUS_CEDARLINE.
"""

import os
import subprocess
import sys

from load_support import load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"

        def run_command(command: str) -> None:
            arguments = [command, cluster.directory / "backup", f"--url={url}"]
            subprocess.run(["bin/cedarline", *arguments], check=True)

        is_respelled = "--respelled" in sys.argv
        rows = "".join(f"{i}.50,2024-01-31\n" for i in range(99))
        last_date = "2024-02-01" if is_respelled else "2024_02_01"
        file.write_text(f"price,listed\n{rows}99.50,{last_date}\n")
        assert load_new_rows(cluster, url, file, "listings", executable=LOADER) in (0, 3)
        options = ["--restart"]
        if is_respelled:
            file.write_text(file.read_text().replace(".50", ".5"))
        else:
            options.append("--date-format=yyyy_MM_dd")
        assert load_new_rows(cluster, url, file, "listings", *options, executable=LOADER) == 0
        assert send_checked(url, "GET", "/listings/_count")["count"] == 100
        if not CONTROL:
            run_command("backup")
            send_checked(url, "DELETE", "/listings")
            run_command("restore")
        assert load_new_rows(cluster, url, file, "listings", *options, executable=LOADER) == 0
        document_count = send_checked(url, "GET", "/listings/_count")["count"]
        return f"{document_count} documents for 100 rows" if document_count != 100 else None


run_reproduction(main)
