"""clients-109 (C8): a linked file that was never loaded is skipped with exit code 0, if an
unrelated file in its directory has its rows, and was loaded with another state directory. The two
files share their ids from then on, so later rows are skipped too.

--control uses one state directory. CEDARLINE selects the loader.
"""

import os
from types import SimpleNamespace

from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, exports = cluster.urls[0], cluster.directory / "exports"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        create_index(url, "sales")
        exports.mkdir()
        north_file, south_link = exports / "north.csv", cluster.directory / "south.csv"
        south_link.symlink_to(exports / "south.csv")
        south_job = cluster if CONTROL else SimpleNamespace(directory=cluster.directory / "south")
        for job, file, rows in (
            (cluster, north_file, "lamp,1\ndesk,1\nchair,2\n"),
            (south_job, south_link, "lamp,1\n"),
            (south_job, south_link, "sofa,1\nchair,2\n"),
        ):
            file.write_text("product,quantity\n" + rows)
            arguments = [job, url, file, "sales", "--append"]
            if file == south_link:
                assert run_load(*arguments, executable=loader) == 1
            assert run_load(*arguments, "--allow-duplicates", executable=loader) == 0
        count = send_checked(url, "GET", "/sales/_count")["count"]
        return None if count == 6 else f"exit code 0, but 6 rows have {count} documents"


run_reproduction(main)
