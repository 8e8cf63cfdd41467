"""clients-107 (C7): without its state directory, `load` doubles a link's second target although the
first exists and no new rows were loaded since. The cases are outside the known issue clients-80.

--control keeps that directory. CEDARLINE selects the loader.
"""

import os
import shutil

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CASES = ("first-in-other-index", "first-by-name", "second-by-name", "monthly-directories")


def count_documents_after_loads(cluster: Cluster, case: str) -> int:
    url, link = cluster.urls[0], cluster.directory / f"{case}.csv"
    loader = os.environ.get("CEDARLINE", "bin/cedarline")

    def load_file(file, index=case):
        assert load_new_rows(cluster, url, file, index, "--restart", executable=loader) == 0

    create_index(url, case)
    targets = []
    for day in ("01-31", "02-01"):
        directory = cluster.directory / case / (day[:2] if case == "monthly-directories" else "")
        directory.mkdir(parents=True, exist_ok=True)
        targets.append(directory / f"{day}.csv")
        targets[-1].write_text(f"title,batch\nlamp,{case} {day}\ndesk,{case} {day}\n")
        link.unlink(missing_ok=True)
        link.symlink_to(targets[-1])
        load_file(link)
    if not CONTROL:
        shutil.rmtree(cluster.directory / "load-state")
    if case.startswith("first"):
        load_file(targets[0], "archive" if case == "first-in-other-index" else case)
    load_file(targets[1] if case == "second-by-name" else link)
    return send_checked(url, "GET", f"/{case}/_count")["count"]


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        counts = {case: count_documents_after_loads(cluster, case) for case in CASES}
        return None if set(counts.values()) == {4} else f"documents for 4 rows: {counts}"


run_reproduction(main)
