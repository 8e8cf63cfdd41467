"""C13, C16: a file without ids cannot be loaded with options of more than 512 characters.

An export has 20 date columns, and one rejected row. The load prints a --date-format for each
column, and refuses the corrected row with those options. --control has five date columns.
"""

from connectors_support import create_index, parse_rejected_row_advice, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

COLUMN_COUNT = 5 if CONTROL else 20


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "orders", {"price": {"type": "long"}})
        rows = [
            ["price", *(f"milestone_{number}_completed" for number in range(COLUMN_COUNT))],
            ["100", *["25/12/2024"] * COLUMN_COUNT],
            ["200 EUR", *["01/02/2024"] * COLUMN_COUNT],
        ]
        file = write_file(cluster, "orders.csv", "".join(",".join(row) + "\n" for row in rows))
        rejected_file, options = parse_rejected_row_advice(run_load(cluster, file, "orders")[1])
        rejected_file.write_text(rejected_file.read_text().replace(" EUR", ""))
        exit_code, output = run_load(cluster, rejected_file, "orders", *options, "--append")
        if send_checked(url, "GET", "/orders/_count")["count"] != 2:
            return f"the printed options give exit code {exit_code}: {output.splitlines()[-1]}"
        return None


run_reproduction(main)
