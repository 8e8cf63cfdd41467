"""clients-174, C13: the printed options do not load the corrected file of rejected rows after
--decimal-separator comma. --control rejects a row with only one ambiguous number.
"""

from connectors_support import create_index, parse_rejected_row_advice, write_file
from load_release_support import run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "cars", {"doors": {"type": "long"}})
        mileage = "450" if CONTROL else "45.000"
        text = f"sku;price;km;doors\n1;12.500;{mileage};x\n2;9.999,50;1.045.000;2\n"
        options = ("--id-field", "sku", "--decimal-separator", "comma")
        _, output = run_load(cluster, write_file(cluster, "cars.csv", text), "cars", *options)
        file, printed_options = parse_rejected_row_advice(output)
        file.write_text(file.read_text().replace(";x", ";4"))
        if exit_code := run_load(cluster, file, "cars", *options, *printed_options, "--append")[0]:
            return f"exit code {exit_code} for the corrected row"


run_reproduction(main)
