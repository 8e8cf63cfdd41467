"""clients-63 (C7): once a column has changed its type, a row is doubled when another of its cells
is respelled, as from 12.50 to 12.5, although the row was loaded under the new type in between.

--control omits the rollover. CEDARLINE selects the loader.
"""

import os

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOADER = os.environ.get("CEDARLINE", "bin/cedarline")


def main(loads_in_between: bool = True) -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"

        def load_file(*options: str) -> None:
            arguments = [file, "listings", "--restart", *options]
            assert load_new_rows(cluster, url, *arguments, executable=LOADER) == 0

        create_index(url, "listings")
        file.write_text("zip,price\n11,12.50\n12,3.20\n13,7.90\n")
        load_file()
        if not CONTROL:
            mappings = {"properties": {"zip": {"type": "keyword"}}}
            cluster.run_task("/listings/_rollover", {"mappings": mappings})
        if loads_in_between:
            load_file()
        assert send_checked(url, "GET", "/listings/_count")["count"] == 3
        file.write_text("zip,price\n11,12.5\n12,3.2\n13,7.9\n")
        load_file()
        if (document_count := send_checked(url, "GET", "/listings/_count")["count"]) != 3:
            return f"every load exited with 0, but 3 rows have {document_count} documents"
        return None


if __name__ == "__main__":
    run_reproduction(main)
