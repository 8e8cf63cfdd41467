"""clients-173: an interrupted load with a column _id stays unfinished after the next version of its
file was loaded, and blocks every file without ids. --control does not interrupt the first load.
"""

from connectors_support import create_index, write_file
from load_release_support import run_checked_load, run_killed_load, run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main(start_cluster=start_single_node):
    with start_cluster() as cluster:
        url = cluster.urls[0]

        def write_export(title):
            rows = "".join(f"{number},{title}\n" for number in range(50))
            return write_file(cluster, "export.csv", "_id,title\n" + rows)

        create_index(url, "listings")
        run_first_load = run_checked_load if CONTROL else run_killed_load
        run_first_load(cluster, write_export("lamp"), "listings")
        run_checked_load(cluster, write_export("sofa"), "listings", "--restart")
        file = write_file(cluster, "extra.csv", "title\nchair\n")
        if exit_code := run_load(cluster, file, "listings", "--append")[0]:
            return f"exit code {exit_code} for a new row"


if __name__ == "__main__":
    run_reproduction(main)
