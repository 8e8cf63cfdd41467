"""clients-179, C8: one price that lacks a digit divides the 20 others by 1,000, because they also
read as measurements without trailing zeros. --control writes that digit, for which the load stops.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

MISTYPED_PRICE = "12,499" if CONTROL else "12,49"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "prices")
        rows = "".join(f"L{number};{number},999\n" for number in range(1, 21))
        file = write_file(cluster, "prices.csv", f"sku;price\n{rows}X;{MISTYPED_PRICE}\n")
        exit_code, _ = run_load(cluster, file, "prices", "--id-field", "sku")
        source = get_source(url, "prices", "L1")
        if source and source["price"] != 1999:
            return f"exit code {exit_code}, and 1,999 is stored as {source['price']}"


run_reproduction(main)
