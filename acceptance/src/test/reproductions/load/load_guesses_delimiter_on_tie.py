"""C8: a header with one semicolon and one comma is split at the comma, without a warning.

A spreadsheet with decimal commas saves "title;price, EUR" without quotes. --control names the
column "price EUR".
"""

from connectors_support import create_index, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        header = "title;price EUR" if CONTROL else "title;price, EUR"
        file = write_file(cluster, "prices.csv", f"{header}\nLamp;12,50\nSofa;199,90\n")
        exit_code, _ = run_load(cluster, file, "listings")
        hits = send_checked(url, "GET", "/listings/_search")["hits"]["hits"]
        wrong_sources = [hit["_source"] for hit in hits if "title" not in hit["_source"]]
        return f"exit code {exit_code}, documents {wrong_sources}" if wrong_sources else None


run_reproduction(main)
