"""W21, W23, O5: after a restore at feature level 4, the retry of a completed `_update_by_query` is
applied a second time.

The task runs through an alias, with a UUIDv7 key. The documents are then copied to a new index, and
the alias moves. `backup --index ALIAS` holds only that index. The source answers the retry with the
first result. The restored cluster refuses the retry of a single write from the same time with a
422, but runs the task again. --control backs up both indices.
"""

import os
import time
import uuid

from by_query_support import create_index, describe_counts, read_documents
from operations_support import Deployment, call_api, call_checked, run_checked
from upgrade_support import switch_alias
from writes_support import index_documents

from cluster import CONTROL, run_reproduction


def create_dated_key():
    random_bits = int.from_bytes(os.urandom(7), "big")
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random_bits))


def lower_prices(url, path, key):
    body = {"script": "ctx._source.price -= 5"}
    return call_api(url, "POST", f"/listings/{path}", body, {"Idempotency-Key": key})


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        create_index(source.url, "listings-1")
        create_index(source.url, "listings-2")
        action = {"add": {"index": "listings-1", "alias": "listings"}}
        call_checked(source.url, "POST", "/_aliases", {"actions": [action]})
        index_documents(source.url, "listings-1", {f"L{n}": {"price": 100} for n in range(100)})
        task_key, write_key = create_dated_key(), create_dated_key()
        lower_prices(source.url, "_update_by_query", task_key)
        lower_prices(source.url, "_update/L0", write_key)
        expected_documents = read_documents(source.url, "listings-1")
        index_documents(source.url, "listings-2", expected_documents)
        switch_alias(source.url, "listings")
        lower_prices(source.url, "_update_by_query", task_key)
        if read_documents(source.url, "listings") != expected_documents:
            raise RuntimeError("the source applied the retry")
        directory = deployment.directory / "backup"
        expression = "*" if CONTROL else "listings"
        run_checked("backup", directory, "--url", source.url, "--index", expression)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        run_checked("restore", directory, "--url", target.url)
        write_status = lower_prices(target.url, "_update/L0", write_key)[0]
        status, response = lower_prices(target.url, "_update_by_query", task_key)
        documents = read_documents(target.url, "listings")
        if documents == expected_documents:
            return None
        return (
            f"the write's retry got {write_status}, but the task's got {status} "
            f"{describe_counts(response)}; L1 is {documents['L1']}, "
            f"expected {expected_documents['L1']}"
        )


run_reproduction(main)
