"""clients-264, C8: --trailing-delimiters has no effect unless ten rows have the delimiters for each
that has none.

There is no fault. 32 of 40 rows end in a comma. With --control, all do.
"""

from connectors_support import create_index, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    rows = [f"A{i},lamp,{i}{',' if CONTROL or i < 32 else ''}\n" for i in range(40)]
    with start_single_node() as cluster:
        create_index(cluster.urls[0], "listings")
        file = write_file(cluster, "listings.csv", "_id,title,price\n" + "".join(rows))
        exit_code, output = run_load(cluster, file, "listings", "--trailing-delimiters")
        return f"load exited with {exit_code}: {output.strip()}" if exit_code else None


run_reproduction(main)
