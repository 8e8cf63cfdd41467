"""C8: `load` rejects valid updates with `"_source": true` once the other documents of their bulk
have used up the response's limit of 8 MiB for a shard. --control omits `_source`.
"""

import json

from connectors_support import create_index, run_checked_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

DOCUMENT_COUNT = 4000


def format_lines(lines):
    return "".join(f"{json.dumps(line)}\n" for line in lines)


def main():
    with start_single_node() as cluster:
        create_index(cluster.urls[0], "listings", {"text": {"type": "binary"}})
        ids = [f"L{number}" for number in range(DOCUMENT_COUNT)]
        documents = ({"_id": document_id, "text": "abcd" * 5000} for document_id in ids)
        run_checked_load(
            cluster, write_file(cluster, "listings.ndjson", format_lines(documents)), "listings"
        )
        update = {"doc": {"price": 80}, **({} if CONTROL else {"_source": True})}
        lines = (line for each in ids for line in ({"update": {"_id": each}}, update))
        file = write_file(cluster, "updates.ndjson", format_lines(lines))
        exit_code, output = run_load(cluster, file, "listings")
        rejections = [line for line in output.splitlines() if line.startswith("Rejected line")]
        if exit_code not in (0, 3):
            raise RuntimeError(f"load exited with {exit_code}")
        return f"{len(rejections)} valid rows are rejected: {rejections[0]}" if rejections else None


run_reproduction(main)
