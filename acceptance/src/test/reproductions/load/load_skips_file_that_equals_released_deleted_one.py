"""clients-43 (C8): a new file without ids equals a deleted one that release 0.2.0 loaded. Equal
content is the same file, so `load` must say so, name the first file, and write nothing. A user who
means other rows changes a byte, and must then get them with --append --allow-duplicates.

--control loads the first file with this build.
"""

import os

import clients_support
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
        exit_code, output = clients_support.run_load(cluster, url, second, "sales")
        if exit_code != 0 or "nothing is sent" not in output or first.name not in output:
            return f"exit code {exit_code} for a copy of a completed file: {output}"
        second.write_text(ROWS + "\n")
        assert run_load(cluster, url, second, "sales", "--append") == 1
        assert run_load(cluster, url, second, "sales", "--append", "--allow-duplicates") == 0
        count = send_checked(url, "GET", "/sales/_count")["count"]
        return f"exit code 0, but 4 rows have {count} documents" if count != 4 else None


run_reproduction(main)
