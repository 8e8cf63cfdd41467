"""C16: load accepts --date-format for a column, and ignores it if the field has its own format.

20240131 becomes a day in 1970 under epoch_second, and 01/02/2024 swaps its day and month. --control
maps both fields with the default format.
"""

from connectors_support import create_index, get_indexed_date, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
FORMATS = {"listed": "strict_date_optional_time||epoch_second", "sold": "MM/dd/yyyy"}
EXPECTED_DATES = {"listed": "2024-01-31", "sold": "2024-02-01"}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        properties = {
            field: {"type": "date"} if CONTROL else {"type": "date", "format": format_}
            for field, format_ in FORMATS.items()
        }
        create_index(url, "listings", properties)
        file = write_file(cluster, "listings.csv", "sku,listed,sold\nA,20240131,01/02/2024\n")
        exit_code, _ = run_load(
            *(cluster, file, "listings", "--id-field", "sku"),
            *("--date-format", "listed=yyyyMMdd", "--date-format", "sold=dd/MM/yyyy"),
        )
        dates = {field: get_indexed_date(url, "listings", "A", field) for field in FORMATS}
        return join_failures(
            f"exit code {exit_code}, and [{field}] is indexed as {dates[field]}, not {expected}"
            for field, expected in EXPECTED_DATES.items()
            if dates[field] not in (None, expected)
        )


run_reproduction(main)
