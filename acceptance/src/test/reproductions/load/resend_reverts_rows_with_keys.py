"""clients-261, C8: --uncertain-rows resend writes the rows without keys again, but not the later
rows of their ids whose keys the server refuses or still knows.

The load is killed after its bulk, and resumed after the key retention. The keys are UUIDv7s, or
other text with --text-keys. --long-retention waits until the server has forgotten them, as after
the default retention. --control omits the keys.
"""

import json
import sys
import time
import uuid

from connectors_support import create_index, get_source, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

RETENTION_SECONDS = 610 if "--long-retention" in sys.argv else 10


def create_key():
    if "--text-keys" in sys.argv:
        return f"edit-{uuid.uuid4().hex}"
    digits = uuid.uuid4().hex
    return str(uuid.UUID(f"{int(time.time() * 1000):012x}7{digits[13:]}"))


def create_action(action, document_id):
    return {action: {"_id": document_id, **({} if CONTROL else {"idempotency_key": create_key()})}}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        settings = {"index.idempotency.retention": f"{RETENTION_SECONDS}s"}
        create_index(url, "listings", {"price": {"type": "long"}}, settings=settings)
        lines = [
            *({"index": {"_id": "L1"}}, {"price": 100}),
            *({"index": {"_id": "L2"}}, {"price": 100}),
            *(create_action("update", "L1"), {"doc": {"price": 80}}),
            create_action("delete", "L2"),
        ]
        text = "".join(f"{json.dumps(line)}\n" for line in lines)
        file = write_file(cluster, "listings.ndjson", text)
        run_killed_load(cluster, file, "listings", 1)
        if get_source(url, "listings", "L1") != {"price": 80}:
            raise RuntimeError("the first run did not save its bulk")
        time.sleep(RETENTION_SECONDS + 2)
        run_load(cluster, file, "listings")
        exit_code, output = run_load(cluster, file, "listings", "--uncertain-rows", "resend")
        sources = [get_source(url, "listings", document_id) for document_id in ("L1", "L2")]
        summary = (
            f"resend exited with {exit_code} and printed [{output.splitlines()[-1]}]; "
            f"L1 and L2 are {sources}"
        )
        print(summary)
        return summary if sources != [{"price": 80}, None] else None


run_reproduction(main)
