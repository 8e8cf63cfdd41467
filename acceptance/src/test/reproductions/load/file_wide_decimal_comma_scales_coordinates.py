"""C16, lead clients-134: --decimal-separator comma for 45.000 stores the latitude 13.405 as 13405.

Both columns are ambiguous, and no value proves either. --control gives each column its own option.
"""

from connectors_support import get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        file = write_file(cluster, "cars.csv", "sku;price;lat\nA;45.000;13.405\nB;12.500;52.520\n")
        separators = ["price=comma", "lat=point"] if CONTROL else ["comma"]
        exit_code, _ = run_load(
            *(cluster, file, "cars", "--id-field", "sku"),
            *(f"--decimal-separator={each}" for each in separators),
        )
        source = get_source(cluster.urls[0], "cars", "A")
        summary = f"exit code {exit_code}; A is {source}, expected the latitude 13.405"
        print(summary)
        return summary if source and source["lat"] != 13.405 else None


run_reproduction(main)
