"""C7: after a restore, the loader forgets that a link's new target has the ids of its first target.

current.csv is loaded, gets a new target with one more row, and is loaded again. The index is
restored, and the last command is repeated. With --renamed, the file is renamed instead.
--control omits the restore.
"""

import subprocess
import sys

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"
        create_index(url, "listings")
        is_renamed = "--renamed" in sys.argv
        for row_count in (101,) if is_renamed else (100, 101):
            target = cluster.directory / f"export-{row_count}.csv"
            rows = "".join(f"lamp,{price}\n" for price in range(row_count))
            target.write_text("title,price\n" + rows)
            if is_renamed:
                assert load_new_rows(cluster, url, target, "listings") == 0
                target.rename(file)
            else:
                file.unlink(missing_ok=True)
                file.symlink_to(target)
            assert load_new_rows(cluster, url, file, "listings", "--restart") == 0
        assert send_checked(url, "GET", "/listings/_count")["count"] == 101
        if not CONTROL:
            arguments = [cluster.directory / "backup", f"--url={url}"]
            subprocess.run(["bin/cedarline", "backup", *arguments], check=True)
            send_checked(url, "DELETE", "/_feed/listings")
            send_checked(url, "DELETE", "/listings")
            subprocess.run(["bin/cedarline", "restore", *arguments], check=True)
        exit_code = load_new_rows(cluster, url, file, "listings", "--restart")
        if (document_count := send_checked(url, "GET", "/listings/_count")["count"]) != 101:
            return f"exit code {exit_code}, and {document_count} documents for 101 rows"
        return None


run_reproduction(main)
