"""core-324: with --trailing-delimiters, half of the rows should be enough. Six of ten rows end in
two surplus delimiters, but one further row with a single one makes `load` refuse the file.

There is no fault. --control gives that row no surplus delimiter.
"""

from connectors_support import create_index, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    suffixes = [""] * 3 + ["" if CONTROL else ","] + [",,"] * 6
    rows = "".join(f"A{number},lamp,20{suffix}\n" for number, suffix in enumerate(suffixes))
    with start_single_node() as cluster:
        create_index(cluster.urls[0], "listings")
        file = write_file(cluster, "listings.csv", "_id,title,price\n" + rows)
        exit_code, _ = run_load(cluster, file, "listings", "--trailing-delimiters")
        return f"--trailing-delimiters exited with {exit_code}, expected 0" if exit_code else None


run_reproduction(main)
