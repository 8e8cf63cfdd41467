"""C8, C14: the offered file of new rows loads a shifted row that its original would reject.

Tuesday's export repeats Monday's rows, and adds one with the unquoted price 1,200. The file of new
rows has only that row, so its surplus delimiter counts as the file's format. --control adds a
second, regular new row.
"""

from connectors_support import create_index, write_file
from load_support import load_new_rows, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

MONDAY = "sku,price,discount\nA,20,2\nC,30,\n"
TUESDAY = MONDAY + "B,1,200,\n" + ("D,40,\n" if CONTROL else "")


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales")
        if run_load(cluster, url, write_file(cluster, "monday.csv", MONDAY), "sales"):
            raise RuntimeError("the load of monday.csv failed")
        file = write_file(cluster, "tuesday.csv", TUESDAY)
        exit_code = load_new_rows(cluster, url, file, "sales")
        send_checked(url, "POST", "/sales/_refresh")
        for hit in send_checked(url, "GET", "/sales/_search")["hits"]["hits"]:
            if hit["_source"]["sku"] == "B":
                return f"exit code {exit_code}, and the shifted document {hit['_source']}"
        return None


run_reproduction(main)
