"""C14, docs/load.md#csv: load rewrites the text of search_as_you_type and completion fields.

Cells are documented to be trimmed and normalised to NFC. These two types get NFKC, which turns the
trademark sign into the letters TM. --control maps both columns as text.
"""

from connectors_support import create_index, get_source, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
TITLES = {"A": "Lego\u2122 castle", "B": "Chanel N\u00ba5", "C": "Capacitor 10\u00b5F\u2026"}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        types = {"title": "search_as_you_type", "suggestion": "completion"}
        create_index(
            url,
            "listings",
            {field: {"type": "text" if CONTROL else type_} for field, type_ in types.items()},
        )
        rows = "".join(f"{sku},{title},{title}\n" for sku, title in TITLES.items())
        file = write_file(cluster, "listings.csv", "sku,title,suggestion\n" + rows)
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku")
        sources = {sku: get_source(url, "listings", sku) for sku in TITLES}
        return join_failures(
            f"exit code {exit_code}, and {TITLES[sku]!r} is stored in [{field}] as"
            f" {source.get(field)!r}"
            for sku, source in sources.items()
            for field in types
            if source and source.get(field) != TITLES[sku]
        )


run_reproduction(main)
