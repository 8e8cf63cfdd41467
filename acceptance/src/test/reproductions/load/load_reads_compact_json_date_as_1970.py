"""C14, lead L3: in NDJSON, 20240131 in a date field is loaded as a time in 1970.

That holds for the number and for the string. --control loads the same rows as CSV.
"""

from connectors_support import create_index, get_indexed_date, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"listed": {"type": "date"}})
        if CONTROL:
            file = write_file(cluster, "listings.csv", 'sku,listed\nA,20240131\nB,"20240131"\n')
        else:
            rows = '{"sku":"A","listed":20240131}\n{"sku":"B","listed":"20240131"}\n'
            file = write_file(cluster, "listings.ndjson", rows)
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku")
        dates = {sku: get_indexed_date(url, "listings", sku, "listed") for sku in "AB"}
        return join_failures(
            f"exit code {exit_code}, and {sku} is indexed as {date}"
            for sku, date in dates.items()
            if date not in (None, "2024-01-31")
        )


run_reproduction(main)
