"""limits-32 (L1, L2): a merge of segments with many distinct completion inputs stops the node.

Lucene builds the merged segment's tree of inputs on the heap. With --control, the titles are
keywords.
"""

import random
import time
from collections.abc import Callable

from limits_support import encode_bulk, log_request, try_request
from memory_support import count_heap_errors, create_small_cluster, has_stopped_node

from cluster import CONTROL, run_reproduction, send_checked

BULK_COUNT, DOCUMENTS_PER_BULK, INPUTS_PER_DOCUMENT, INPUT_BYTES = 260, 250, 10, 100


def load_titles(url: str, has_stopped: Callable[[], bool]) -> None:
    random.seed(1)
    completion = {"type": "completion", "analyzer": "keyword", "max_input_length": 2 * INPUT_BYTES}
    definition = {
        "settings": {"number_of_shards": 1},
        "mappings": {"properties": {"title": {"type": "keyword"} if CONTROL else completion}},
    }
    send_checked(url, "PUT", "/listings", definition)
    for bulk in range(BULK_COUNT):
        titles = [
            [random.randbytes(INPUT_BYTES).hex() for _ in range(INPUTS_PER_DOCUMENT)]
            for _ in range(DOCUMENTS_PER_BULK)
        ]
        body = encode_bulk([(f"{bulk}-{i}", {"title": each}) for i, each in enumerate(titles)])
        while not has_stopped():
            status, response = try_request(url, "POST", "/listings/_bulk", body)
            if status == 200 and not response["errors"]:
                break
            time.sleep(0.5)


def main() -> str | None:
    with create_small_cluster() as cluster:
        url = cluster.urls[0]
        load_titles(url, lambda: has_stopped_node(cluster))
        status = log_request(url, "POST", "/listings/_forcemerge?max_num_segments=1", None, 300)[0]
        if status != 200 or has_stopped_node(cluster):
            return f"the merge got {status} ({count_heap_errors(cluster)} OutOfMemoryError)"
        return None


if __name__ == "__main__":
    run_reproduction(main)
