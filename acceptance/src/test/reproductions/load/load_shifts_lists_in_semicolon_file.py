"""clients-178, C8: every row of a file with semicolons has an unquoted list and an empty last
column, so the file equals one whose rows end in a delimiter. --control quotes the lists.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

COLORS = '"red;green"' if CONTROL else "red;green"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "lamps")
        file = write_file(cluster, "lamps.csv", f"sku;colors;note\nA;{COLORS};\nB;{COLORS};\n")
        exit_code, _ = run_load(cluster, file, "lamps", "--id-field", "sku")
        source = get_source(url, "lamps", "A")
        if source and source["colors"] != "red;green":
            return f"exit code {exit_code}, and the shifted document {source}"


run_reproduction(main)
