"""clients-62 (C7): once a column has changed its type, a --date-format that changes no value
doubles every row. The loader asks for that option when the row that proved the format is removed.

--control omits the rollover. CEDARLINE selects the loader.
"""

import os

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
LOADER = os.environ.get("CEDARLINE", "bin/cedarline")


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert load_new_rows(cluster, url, *arguments, executable=LOADER) == 0

        create_index(url, "listings")
        rows = "zip,listed\n12,04/02/2024\n13,03/02/2024\n"
        file.write_text(rows + "11,25/01/2024\n")
        load_file()
        if not CONTROL:
            mappings = {"properties": {"zip": {"type": "keyword"}}}
            cluster.run_task("/listings/_rollover", {"mappings": mappings})
        load_file()
        assert send_checked(url, "GET", "/listings/_count")["count"] == 3
        file.write_text(rows)
        load_file("--date-format=d/M/yyyy")
        if (document_count := send_checked(url, "GET", "/listings/_count")["count"]) != 3:
            return f"every load exited with 0, but 3 rows have {document_count} documents"
        return None


run_reproduction(main)
