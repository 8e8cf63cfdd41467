"""clients-266, C14: one number that lacks a thousands separator divides all others by 1,000.

There is no fault. Among 500 mileages such as 45.500, one is 1450.000 instead of 1.450.000.
--control writes it with both separators.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    rows = "".join(f"A{number};{number}.500\n" for number in range(10, 510))
    last_row = "B;1.450.000\n" if CONTROL else "B;1450.000\n"
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        file = write_file(cluster, "cars.csv", "_id;mileage\n" + rows + last_row)
        exit_code, _ = run_load(cluster, file, "listings")
        source = get_source(url, "listings", "A45")
        if source not in (None, {"mileage": 45500}):
            return f"exit code {exit_code}; A45 is {source}, expected the mileage 45500"
        return None


run_reproduction(main)
