"""cluster-17 (S1): an _mget with one id in an unavailable shard also fails the larger documents of
healthy shards, with "no quorum".

Three shards without replicas; n2 is killed. --control omits the ids of its shard. DOCUMENT_BYTES
sets the size of the documents, and CEDARLINE the executable.
"""

import os
import signal
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

DOCUMENT_BYTES = int(os.environ.get("DOCUMENT_BYTES", 10_000))
DOCUMENT_IDS = [f"L{number}" for number in range(60)]


def main(pauses_node: bool = False) -> str | None:
    with Deployment() as deployment:
        executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
        nodes = deployment.form_cluster(3, executable=executable)
        url, settings = nodes[0].url, {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )
        source = {"text": "x" * DOCUMENT_BYTES}
        write_documents(url, "listings", [(each, source) for each in DOCUMENT_IDS])
        nodes[2].kill()
        time.sleep(5)
        healthy_ids = [
            each
            for each in DOCUMENT_IDS
            if call_api(url, "GET", f"/listings/_doc/{each}?timeout=500ms")[0] == 200
        ]
        unavailable_id = next(each for each in DOCUMENT_IDS if each not in healthy_ids)
        ids = healthy_ids + ([] if CONTROL else [unavailable_id])
        path = "/listings/_mget"
        if pauses_node:
            nodes[2].start()
            wait_for_green(nodes)
            call_checked(url, "GET", f"/listings/_doc/{unavailable_id}")
            nodes[2].process.send_signal(signal.SIGSTOP)
            path += "?timeout=1s"
        documents = call_checked(url, "POST", path, {"ids": ids})["docs"]
        errors = [each["error"] for each in documents[: len(healthy_ids)] if "error" in each]
        if errors:
            return f"{len(errors)} of {len(healthy_ids)} gets of healthy shards fail: {errors[0]}"
        return None


if __name__ == "__main__":
    run_reproduction(main)
