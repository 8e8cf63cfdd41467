"""C13: the printed options read a corrected row with another decimal separator than its file has.

The other rows prove a decimal comma. The rejected row has 1.250 with a unit, and the operator
removes the unit. --control corrects the original before the first load.
"""

from connectors_support import (
    create_index,
    get_source,
    parse_rejected_row_advice,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
ROWS = 'sku,price\nA,"12,50"\nB,"7,99"\nC,"1.099,50"\nD,1.250 EUR\n'


def correct_rows(text):
    return text.replace(" EUR", "")


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        file = write_file(cluster, "listings.csv", correct_rows(ROWS) if CONTROL else ROWS)
        exit_code, output = run_load(cluster, file, "listings", "--id-field", "sku")
        rejected_file, options = parse_rejected_row_advice(output)
        if rejected_file:
            rejected_file.write_text(correct_rows(rejected_file.read_text()))
            exit_code, _ = run_load(
                cluster, rejected_file, "listings", "--id-field", "sku", *options, "--append"
            )
        source = get_source(url, "listings", "D")
        summary = f"exit code {exit_code}; D is {source}, expected the price 1250"
        print(summary)
        return summary if source and source["price"] != 1250 else None


run_reproduction(main)
