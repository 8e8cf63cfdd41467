"""C13, C14: under dynamic: false, a corrected row gets other types than the rest of its file.

The columns version and zip are text in the whole file, but numbers in the file of rejected rows.
--control corrects the original before the first load.
"""

from connectors_support import get_source, parse_rejected_row_advice, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

TEXT = "sku,price,version,zip\nA,10,beta,01067\nB,20,v2,04109\nC,30 EUR,1.10,10115\n"
EXPECTED_SOURCE = {"sku": "C", "price": 30, "version": "1.10", "zip": "10115"}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        mappings = {"dynamic": False, "properties": {"price": {"type": "long"}}}
        definition = {"settings": {"number_of_replicas": 0}, "mappings": mappings}
        send_checked(url, "PUT", "/listings", definition)
        file = write_file(cluster, "listings.csv", TEXT.replace(" EUR", "") if CONTROL else TEXT)
        exit_code, output = run_load(cluster, file, "listings", "--id-field", "sku")
        rejected_file, options = parse_rejected_row_advice(output)
        if rejected_file:
            rejected_file.write_text(rejected_file.read_text().replace(" EUR", ""))
            exit_code, _ = run_load(
                cluster, rejected_file, "listings", "--id-field", "sku", *options, "--append"
            )
        source = get_source(url, "listings", "C")
        summary = f"exit code {exit_code}; C is {source}, expected {EXPECTED_SOURCE}"
        return summary if exit_code == 0 and source != EXPECTED_SOURCE else None


run_reproduction(main)
