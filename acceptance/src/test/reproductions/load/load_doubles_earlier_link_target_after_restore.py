"""clients-61 (C7): after a restore and one load through a link, an earlier target of that link is
loaded again under other ids.

--control omits the restore.
CEDARLINE selects the loader.
"""

import os
import subprocess

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert load_new_rows(cluster, url, *arguments, executable=LOADER) == 0

        create_index(url, "listings")
        for step, day in enumerate([1, 2, 3, 2]):
            if step == 2 and not CONTROL:
                arguments = [cluster.directory / "backup", f"--url={url}"]
                subprocess.run(["bin/cedarline", "backup", *arguments], check=True)
                send_checked(url, "DELETE", "/_feed/listings")
                send_checked(url, "DELETE", "/listings")
                subprocess.run(["bin/cedarline", "restore", *arguments], check=True)
            target = cluster.directory / f"day-{day}.csv"
            if not target.exists():
                target.write_text(f"title,day\nlamp,{day}\ndesk,{day}\n")
            file.unlink(missing_ok=True)
            file.symlink_to(target)
            load_file()
        if (document_count := send_checked(url, "GET", "/listings/_count")["count"]) != 6:
            return f"every load exited with 0, but 6 rows have {document_count} documents"
        return None


run_reproduction(main)
