"""C8, C17: a resumed NDJSON load puts an earlier row on top of a later row of its id.

The load rejects 20240131 in a date field, and is killed after the later row was saved. The operator
gives the field the format basic_date with _rollover, as the rejection advises, and resumes. The
digest of the mappings omits that format. --control omits the rollover.
"""

from connectors_support import create_index, get_source, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

CHANGE_LOG = """\
{"_id":"A","listed":20240131,"price":100}
{"_id":"A","listed":"2024-02-01","price":80}
"""
NEW_FIELD = {"type": "date", "format": "basic_date||strict_date_optional_time"}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"listed": {"type": "date"}, "price": {"type": "long"}})
        file = write_file(cluster, "log.ndjson", CHANGE_LOG)
        run_killed_load(cluster, file, "listings", 1)
        if not CONTROL:
            mappings = {"properties": {"listed": NEW_FIELD}}
            cluster.run_task("/listings/_rollover", {"mappings": mappings})
        exit_code, _ = run_load(cluster, file, "listings")
        source = get_source(url, "listings", "A")
        summary = f"exit code {exit_code}; A is {source}, expected the price 80"
        print(summary)
        return summary if source["price"] != 80 else None


run_reproduction(main)
