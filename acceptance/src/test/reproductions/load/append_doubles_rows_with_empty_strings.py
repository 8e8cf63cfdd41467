"""clients-172, C11: a CSV row with an empty cell does not count as a repeat of a document with an
empty string, so --append doubles it. --control writes null instead of the empty string.
"""

from clients_support import read_feed
from connectors_support import create_index, write_file
from load_release_support import run_checked_load, run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales")
        note = "null" if CONTROL else '""'
        first = write_file(cluster, "sales.ndjson", f'{{"title":"lamp","note":{note},"price":5}}\n')
        run_checked_load(cluster, first, "sales")
        second = write_file(cluster, "sales.csv", "title,note,price\nlamp,,5\n")
        exit_code, _ = run_load(cluster, second, "sales", "--append")
        if (event_count := len(read_feed(url, "sales"))) != 1:
            return f"exit code {exit_code}, and {event_count} events for one sale"


run_reproduction(main)
