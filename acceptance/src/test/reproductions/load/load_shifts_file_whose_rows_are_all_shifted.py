"""clients-178, C8: every row has an unquoted decimal comma and an empty last column, so the file
equals one whose rows end in a delimiter. --control quotes the prices.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

PRICES = ('"12,50"', '"7,05"') if CONTROL else ("12,50", "7,05")


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "prices")
        text = f"sku,price,note\nA,{PRICES[0]},\nB,{PRICES[1]},\n"
        file = write_file(cluster, "prices.csv", text)
        exit_code, _ = run_load(cluster, file, "prices", "--id-field", "sku")
        source = get_source(url, "prices", "A")
        if source and source["price"] != 12.5:
            return f"exit code {exit_code}, and the shifted document {source}"


run_reproduction(main)
