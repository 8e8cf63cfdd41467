"""C8, C14, lead K20: one mistyped 12,5 multiplies the 1,000 other values of its column by 1,000.

A second file has a barcode that a spreadsheet rounded, in a new column. --control corrects both.
"""

from connectors_support import get_source, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        rows = "".join(f"L{number},1.{234 + number % 700}\n" for number in range(1000))
        last_row = "X,12.5\n" if CONTROL else 'X,"12,5"\n'
        file = write_file(cluster, "parcels.csv", "sku,weight\n" + rows + last_row)
        parcel_exit_code, _ = run_load(cluster, file, "parcels", "--id-field", "sku")
        barcode = "4006381333931" if CONTROL else "4.00638E+12"
        file = write_file(cluster, "goods.csv", f"sku,ean\nA,{barcode}\nB,4006381333948\n")
        goods_exit_code, _ = run_load(cluster, file, "goods", "--id-field", "sku")
        parcel, article = get_source(url, "parcels", "L0"), get_source(url, "goods", "A")
        return join_failures(
            [
                parcel
                and parcel["weight"] != 1.234
                and f"exit code {parcel_exit_code}, and 1.234 is stored as {parcel['weight']}",
                article
                and article["ean"] == 4006380000000
                and f"exit code {goods_exit_code}, and {barcode} is stored as {article['ean']}",
            ]
        )


run_reproduction(main)
