"""operations-112, C13: `load` refuses its own corrected file of rejected rows.

The export's rows end in a surplus delimiter, except the last, which `load` accepts. Three rows have
a bad price, among them the last. In their file, the ratio of long to short rows is below ten, so
the two regular rows count as shifted. --control ends the last row in a delimiter too.
"""

from connectors_support import create_index, parse_rejected_row_advice, write_file
from load_release_support import run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

ROW_COUNT = 50
OPTIONS = ("--id-field", "sku", "--trailing-delimiters")


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        rows = [f"L{n},{'12x' if n >= ROW_COUNT - 3 else 12},lamp," for n in range(ROW_COUNT)]
        if not CONTROL:
            rows[-1] = rows[-1].removesuffix(",")
        file = write_file(cluster, "export.csv", "\n".join(["sku,price,title", *rows, ""]))
        output = run_load(cluster, file, "listings", *OPTIONS)[1]
        rejected_file, options = parse_rejected_row_advice(output)
        file = write_file(cluster, "corrected.csv", rejected_file.read_text().replace("12x", "12"))
        exit_code, _ = run_load(
            cluster, file, "listings", "--id-field", "sku", "--append", *options
        )
        send_checked(url, "POST", "/listings/_refresh")
        document_count = send_checked(url, "GET", "/listings/_count")["count"]
        if document_count != ROW_COUNT:
            return (
                f"the corrected file of rejected rows gets exit code {exit_code}, and the index has"
                f" {document_count} of {ROW_COUNT} rows"
            )


run_reproduction(main)
