"""clients-201, C8: a row with an unquoted delimiter and an empty last column is loaded shifted if
only the header ends in a delimiter. --control omits that delimiter.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

HEADER = "sku,price,discount" if CONTROL else "sku,price,discount,"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "prices")
        file = write_file(cluster, "prices.csv", f"{HEADER}\nA,20,2\nB,1,200,\nC,30,\n")
        exit_code, _ = run_load(cluster, file, "prices", "--id-field", "sku")
        source = get_source(url, "prices", "B")
        return f"exit code {exit_code}, and the shifted document {source}" if source else None


run_reproduction(main)
