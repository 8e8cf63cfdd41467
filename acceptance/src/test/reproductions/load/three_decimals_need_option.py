"""core-308, C8: a column with three decimals after a comma needs --decimal-separator, although 100
of its 600 values, such as 1001,250, prove the separator.

There is no fault. --control adds the value 0,250.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    weights = [*range(10, 510), *range(1000, 1100), *([0] if CONTROL else [])]
    rows = "".join(f"A{weight};{weight},250\n" for weight in weights)
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        file = write_file(cluster, "weights.csv", "_id;weight\n" + rows)
        exit_code, _ = run_load(cluster, file, "listings")
        source = get_source(url, "listings", "A45")
        if source != {"weight": 45.25}:
            return f"exit code {exit_code}; A45 is {source}, expected the weight 45.25"
        return None


run_reproduction(main)
