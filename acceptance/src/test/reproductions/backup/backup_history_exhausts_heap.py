"""L2, O2, R15: the backup of an index with synonyms and some mapping updates stops the nodes that
serve it.

The control makes the same mapping updates before any write, so that the mapping history is empty.
"""

import os
import time

from operations_support import (
    Deployment,
    call_checked,
    run_command,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 64))
UPDATE_COUNT = int(os.environ.get("UPDATE_COUNT", 38))
SYNONYM_COUNT = int(os.environ.get("SYNONYM_COUNT", 5000))


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, backup = nodes[0].url, deployment.directory / "backup"
        urls = ",".join(node.url for node in nodes)
        synonyms = [
            f"sofa{number}, couch{number}, settee{number}" for number in range(SYNONYM_COUNT)
        ]
        call_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "number_of_shards": SHARD_COUNT,
                    "analysis": {
                        "filter": {"furniture": {"type": "synonym_graph", "synonyms": synonyms}},
                        "analyzer": {
                            "search": {
                                "tokenizer": "standard",
                                "filter": ["lowercase", "furniture"],
                            }
                        },
                    },
                },
                "mappings": {
                    "dynamic": False,
                    "properties": {
                        "title": {
                            "type": "text",
                            "analyzer": "standard",
                            "search_analyzer": "search",
                        }
                    },
                },
            },
        )
        for update in range(UPDATE_COUNT):
            call_checked(
                url,
                "PUT",
                "/listings/_mapping",
                {"properties": {f"attribute{update}": {"type": "keyword"}}},
            )
            if not CONTROL or update == UPDATE_COUNT - 1:
                write_documents(
                    url,
                    "listings",
                    ((f"L{number}", {"title": "lamp"}) for number in range(5 * SHARD_COUNT)),
                )
        time.sleep(10)
        wait_for_green(nodes)
        for arguments in (
            ("backup", backup),
            ("restore", backup, "--as", "restored", "--shards", 1),
        ):
            start_time = time.monotonic()
            exit_code, output = run_command(*arguments, "--url", urls, timeout=30)
            print(f"{arguments[0]} took {time.monotonic() - start_time:.0f} s: {output[-700:]}")
            stopped = {
                node.name: "OutOfMemoryError" in node.read_log()
                for node in nodes
                if not node.is_running()
            }
            if exit_code != 0 or stopped:
                return (
                    f"{arguments[0]} exited with {exit_code}; stopped nodes, and whether out of "
                    f"heap: {stopped}"
                )


run_reproduction(main)
