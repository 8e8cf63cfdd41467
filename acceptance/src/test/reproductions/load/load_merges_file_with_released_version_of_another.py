"""clients-66 (C8): a loaded file that is edited to equal an earlier version of another file, which
release 0.2.0 loaded, takes that file's ids without a stop. Its new row is skipped.

--control makes the earlier loads with this release. Needs PREVIOUS_CEDARLINE.
CEDARLINE selects the loader.
"""

import os

from load_support import create_index, load_new_rows, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert run_load(cluster, url, *arguments, executable=LOADER) == 0

        create_index(url, "listings")
        other = cluster.directory / "other.csv"
        executable = LOADER if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
        for path, rows in [(file, "lamp"), (other, "lamp\ndesk"), (other, "lamp\ndesk\nsofa")]:
            path.write_text(f"title\n{rows}\n")
            options = [
                "--restart",
                *(["--allow-duplicates"] if CONTROL and "sofa" not in rows else []),
            ]
            assert (
                load_new_rows(cluster, url, path, "listings", *options, executable=executable) == 0
            )
        file.write_text("title\nlamp\ndesk\n")
        assert run_load(cluster, url, file, "listings", "--restart", executable=LOADER) == 1
        file.write_text("title\ndesk\n")
        load_file("--append", "--allow-duplicates")
        if (document_count := send_checked(url, "GET", "/listings/_count")["count"]) != 5:
            return f"every load exited with 0, but 5 rows have {document_count} documents"
        return None


run_reproduction(main)
