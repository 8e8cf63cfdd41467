"""W18: load writes an item whose action line has another index's index_uuid, and exits with 0.

--control sends the same file to _bulk, which answers 404.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True
BODY = '{"index":{"_id":"L1","index_uuid":"6f1c0f0e-8a43-4c55-9d0e-3b1b7c2f9a10"}}\n{"price":1}\n'


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 1800})
        if CONTROL:
            print(send_checked(url, "POST", "/listings/_bulk", BODY.encode()))
        else:
            run_load(cluster, write_file(cluster, "edits.ndjson", BODY), "listings")
        source = get_source(url, "listings", "L1")
        return f"L1 is {source}, expected price 1800" if source["price"] != 1800 else None


run_reproduction(main)
