"""core-320 (C7): all rows of a file are rejected, and the operator removes the cause. The next load
takes the finished record of that attempt for its own, and sends nothing, also with --restart.

There is no fault. --control repeats the load with another state directory.
"""

import json

from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

UPDATE_LINES = [{"update": {"_id": "L1"}}, {"doc": {"price": 80}}]


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        text = "".join(f"{json.dumps(line)}\n" for line in UPDATE_LINES)
        updates = write_file(cluster, "updates.ndjson", text)
        if run_load(cluster, updates, "listings")[0] != 3:
            raise RuntimeError("the update of the missing document was not rejected")
        listings = write_file(cluster, "listings.csv", "_id,price\nL1,100\n")
        run_checked_load(cluster, listings, "listings")
        state = "other" if CONTROL else "state"
        exit_codes = [
            run_load(cluster, updates, "listings", *options, state=state)[0]
            for options in ((), ("--restart",))
        ]
        source = get_source(url, "listings", "L1")
        if source != {"price": 80}:
            return (
                f"the repeated load and --restart exited with {exit_codes}; "
                f"L1 is {source}, expected the price 80"
            )
        return None


run_reproduction(main)
