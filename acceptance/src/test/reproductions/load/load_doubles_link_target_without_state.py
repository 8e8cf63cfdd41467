"""clients-80 (C7): without its state directory, `load` doubles the second target of a link.

--control keeps that directory.
"""

import shutil

from load_support import create_index, load_new_rows

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main(deletes_first_target=False):
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"
        create_index(url, "listings")
        for step, day in enumerate([1, 2, 2]):
            if step < 2:
                target = cluster.directory / f"day-{day}.csv"
                target.write_text(f"title,day\nlamp,{day}\ndesk,{day}\n")
                file.unlink(missing_ok=True)
                file.symlink_to(target)
            elif not CONTROL:
                shutil.rmtree(cluster.directory / "load-state")
                if deletes_first_target:
                    (cluster.directory / "day-1.csv").unlink()
            arguments = [cluster, url, file, "listings", "--restart"]
            assert load_new_rows(*arguments) == 0
        if (count := send_checked(url, "GET", "/listings/_count")["count"]) != 4:
            return f"4 rows have {count} documents"


if __name__ == "__main__":
    run_reproduction(main)
