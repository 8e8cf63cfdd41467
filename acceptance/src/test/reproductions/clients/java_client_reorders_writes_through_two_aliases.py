"""C1, W9, lead retries-15: writeBulk reverses a document's writes while one of two aliases moves.

Each bulk writes one id through the alias catalog, the alias listings, and catalog again. listings
moves back and forth between its own index and catalog's. --control does not move it.
"""

import concurrent.futures
import itertools
import time

from clients_support import run_java_source
from connectors_support import get_source

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        url = cluster.urls[0]
        for index, alias in (("listings-1", "listings"), ("listings-2", "catalog")):
            definition = {"settings": {"number_of_replicas": 0}, "aliases": {alias: {}}}
            send_checked(url, "PUT", f"/{index}", definition)
        writer = executor.submit(
            run_java_source,
            *("WriteThroughTwoAliases.java", url, "10"),
            *("catalog", "listings", "catalog"),
        )
        for source, target in itertools.cycle(itertools.permutations(("listings-1", "listings-2"))):
            if writer.done() or CONTROL:
                break
            actions = [
                {"remove": {"index": source, "alias": "listings"}},
                {"add": {"index": target, "alias": "listings"}},
            ]
            send_checked(url, "POST", "/_aliases", {"actions": actions})
            time.sleep(0.2)
        lines, reversed_ids = writer.result().splitlines(), []
        for document_id, *event_ids in map(str.split, lines):
            (uuid, _, second_seq_no), (last_uuid, _, last_seq_no) = (
                event_id.split("_") for event_id in event_ids[1:]
            )
            if uuid == last_uuid and int(second_seq_no) > int(last_seq_no):
                reversed_ids.append(document_id)
        print(f"{len(reversed_ids)} of {len(lines)} bulks were reversed")
        if reversed_ids:
            return (
                f"{len(reversed_ids)} bulks with three Saved results were reversed;"
                f" {reversed_ids[0]} is {get_source(url, 'listings-2', reversed_ids[0])}, expected"
                " step 2"
            )
        return None


run_reproduction(main)
