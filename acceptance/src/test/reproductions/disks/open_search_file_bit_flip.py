"""core-1 (R5): a bit that changes in a file of an open search index gives wrong answers.

Random terms make the segment too large to be held on the heap. --control leaves the file intact.
"""

import mmap
from pathlib import Path

from core_support import generate_text, get_health, load_documents, stop_node, try_request
from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked

DOCUMENT_COUNT = 10_000


def flip_term_bit(node):
    for path in Path(node["data_directory"]).glob("search/*/*"):
        if path.suffix in (".cfs", ".tim"):
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
                offset = -1
                while (offset := content.find(b"furniture", offset + 1)) >= 0:
                    content[offset + 8] ^= 1


def main():
    with FaultCluster(1, memory="2gb") as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        properties = {"category": {"type": "keyword"}, "code": {"type": "keyword"}}
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_replicas": 0}, "mappings": {"properties": properties}},
        )
        for start in range(0, DOCUMENT_COUNT, 2000):
            load_documents(
                url,
                "listings",
                [
                    (f"L{number}", {"category": "furniture", "code": generate_text(1000)})
                    for number in range(start, start + 2000)
                ],
            )
        send_checked(url, "POST", "/listings/_refresh")
        stop_node(node)
        cluster.restart(node)
        cluster.wait_for_green()
        if (count := send_checked(url, "GET", "/listings/_count")["count"]) != DOCUMENT_COUNT:
            raise RuntimeError(f"the intact index has {count} of {DOCUMENT_COUNT} documents")
        if not CONTROL:
            flip_term_bit(node)
        status, response = try_request(
            url, "POST", "/listings/_count", {"query": {"term": {"category": "furniture"}}}
        )
        if status == 200 and response["count"] != DOCUMENT_COUNT:
            return (
                f"a count returned 200 with {response['count']} of {DOCUMENT_COUNT} documents; "
                f"health is {get_health(url)}"
            )


run_reproduction(main)
