"""core-307, C8: every row ends in one surplus comma, and half of them also have an unquoted comma.
With the advised --trailing-delimiters, those rows are loaded with shifted values.

There is no fault. --control gives 4 of 10 rows the unquoted comma, and they are rejected.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    titles = ["lamp" if number < (6 if CONTROL else 5) else "lamp, red" for number in range(10)]
    rows = "".join(f"A{number},{title},20,,\n" for number, title in enumerate(titles))
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        file = write_file(cluster, "listings.csv", "_id,title,price,note\n" + rows)
        exit_code, output = run_load(cluster, file, "listings")
        if "pass --trailing-delimiters" in output:
            exit_code, _ = run_load(cluster, file, "listings", "--trailing-delimiters")
        source = get_source(url, "listings", "A9")
        return f"exit code {exit_code}; A9 is {source}, expected no document" if source else None


run_reproduction(main)
