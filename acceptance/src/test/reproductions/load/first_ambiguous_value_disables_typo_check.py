"""clients-176, C8: two decimal commas multiply 39 weights by 1,000 if the first ambiguous value of
the column has a comma. --control moves that row to the end.
"""

from connectors_support import create_index, get_source, write_file
from load_release_support import run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "parcels")
        rows = "x;12,5\n" + "".join(f"{number};1.{100 + number}\n" for number in range(1, 40))
        rows = rows + "0;2,500\n" if CONTROL else "0;2,500\n" + rows
        file = write_file(cluster, "parcels.csv", "sku;weight\n" + rows)
        exit_code, _ = run_load(cluster, file, "parcels", "--id-field", "sku")
        source = get_source(url, "parcels", "1")
        if source and source["weight"] != 1.101:
            return f"exit code {exit_code}, and 1.101 is stored as {source['weight']}"


run_reproduction(main)
