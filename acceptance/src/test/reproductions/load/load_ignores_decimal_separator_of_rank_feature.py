"""C16, C14: load ignores --decimal-separator for a rank_feature field, and indexes 12.500 as 12.5.

The column's option says that 12.500 is 12,500. --control maps the field as float.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"views": {"type": "float" if CONTROL else "rank_feature"}})
        file = write_file(cluster, "listings.csv", "sku;views\nA;12.500\nB;900\n")
        exit_code, _ = run_load(
            cluster, file, "listings", "--id-field", "sku", "--decimal-separator", "views=comma"
        )
        source = get_source(url, "listings", "A")
        summary = f"exit code {exit_code}; 12.500 is stored as {source}, expected 12500"
        print(summary)
        return summary if source and float(source["views"]) != 12500 else None


run_reproduction(main)
