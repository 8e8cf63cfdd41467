"""clients-43 (C8): a new file without ids equals a deleted one that release 0.2.0 loaded. `load`
exits with 0, and writes none of its rows.

--control loads the first file with this build.
"""

import os

from load_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

ROWS = "title,price\nlamp,1\nchair,2\n"


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        first, second = (cluster.directory / f"{day}.csv" for day in ("monday", "tuesday"))
        first.write_text(ROWS)
        executable = "bin/cedarline" if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
        assert run_load(cluster, url, first, "sales", executable=executable) == 0
        second.write_text(ROWS)
        first.unlink()
        if run_load(cluster, url, second, "sales"):
            return None  # The load may ask whether the file has moved.
        count = send_checked(url, "GET", "/sales/_count")["count"]
        return f"exit code 0, but 4 rows have {count} documents" if count != 4 else None


run_reproduction(main)
