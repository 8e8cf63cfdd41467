"""C16, lead U21: load rejects a time with the unambiguous abbreviation SGT. --control uses HKT."""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales", {"sold": {"type": "date"}})
        text = f"id,sold\nA,2024-01-31 10:00 {'HKT' if CONTROL else 'SGT'}\n"
        exit_code, _ = run_load(
            *(cluster, write_file(cluster, "sales.csv", text), "sales", "--id-field", "id"),
            *("--date-format", "sold=yyyy-MM-dd HH:mm z"),
        )
        source = get_source(url, "sales", "A")
        summary = f"exit code {exit_code}; A is {source}"
        print(summary)
        return summary if source != {"id": "A", "sold": "2024-01-31T10:00:00+08:00"} else None


run_reproduction(main)
