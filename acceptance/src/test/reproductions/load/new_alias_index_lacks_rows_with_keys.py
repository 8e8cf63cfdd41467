"""clients-267, C8: a load into an alias's new index writes only the rows without keys, so they stay
on top of the later rows of their ids.

There is no fault. The file is loaded through an alias, and again after the alias has moved to an
empty index. --control names that index instead of the alias.
"""

import json

from connectors_support import create_index, get_source, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True

LINES = [
    *({"index": {"_id": "L1"}}, {"price": 100}),
    *({"index": {"_id": "L2"}}, {"price": 100}),
    *({"update": {"_id": "L1", "idempotency_key": "edit-1"}}, {"doc": {"price": 80}}),
    {"delete": {"_id": "L2", "idempotency_key": "edit-2"}},
]


def change_alias(url, **indices_by_action):
    actions = [
        {action: {"index": index, "alias": "listings"}}
        for action, index in indices_by_action.items()
    ]
    send_checked(url, "POST", "/_aliases", {"actions": actions})


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        for index in ("listings-1", "listings-2"):
            create_index(url, index, {"price": {"type": "long"}})
        change_alias(url, add="listings-1")
        text = "".join(f"{json.dumps(line)}\n" for line in LINES)
        file = write_file(cluster, "edits.ndjson", text)
        run_checked_load(cluster, file, "listings")
        change_alias(url, remove="listings-1", add="listings-2")
        exit_code, output = run_load(cluster, file, "listings-2" if CONTROL else "listings")
        sources = [get_source(url, "listings", document_id) for document_id in ("L1", "L2")]
        summary = (
            f"load exited with {exit_code} and printed [{output.splitlines()[-1]}]; "
            f"L1 and L2 are {sources}"
        )
        print(summary)
        return summary if exit_code == 0 and sources != [{"price": 80}, None] else None


run_reproduction(main)
