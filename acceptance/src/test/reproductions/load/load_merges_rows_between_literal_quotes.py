"""C8: in a file with | as its delimiter, two literal quotes merge whole rows, with exit code 0.

Such exports, like those with tabs, usually have no quoting. --control uses tabs, for which the load
stops.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
ROWS = 'sku|title|price\nA|"Vintage lamp|50\nB|Chair|60\nC|TV 32"|700\nD|Desk|80\n'


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        file = write_file(cluster, "listings.csv", ROWS.replace("|", "\t") if CONTROL else ROWS)
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku")
        missing_ids = [sku for sku in "ABCD" if get_source(url, "listings", sku) is None]
        summary = (
            f"exit code {exit_code}; {missing_ids} are missing, and A is"
            f" {get_source(url, 'listings', 'A')}"
        )
        print(summary)
        return summary if exit_code == 0 and missing_ids else None


run_reproduction(main)
