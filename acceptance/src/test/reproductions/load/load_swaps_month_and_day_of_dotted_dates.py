"""C8, C14: dates such as 01.02.2024 are read day first although 01.25.2024 disproves that.

The file has month-first dates with points. --control writes them with hyphens, for which the
column's other values decide.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"listed": {"type": "date"}})
        text = "sku,listed\n" + "".join(f"L{day},01.{day:02}.2024\n" for day in range(1, 32))
        file = write_file(cluster, "january.csv", text.replace(".", "-") if CONTROL else text)
        exit_code, _ = run_load(cluster, file, "listings", "--id-field", "sku")
        sources = [get_source(url, "listings", f"L{day}") for day in range(1, 32)]
        wrong_dates = [
            source["listed"] for source in sources if source and source["listed"][:7] != "2024-01"
        ]
        summary = f"exit code {exit_code}; days of January are stored as {wrong_dates}"
        return summary if wrong_dates else None


run_reproduction(main)
