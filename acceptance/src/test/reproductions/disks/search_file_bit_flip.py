"""One changed bit in a search index file gives wrong search results, without an error (R5).

A node is stopped, one bit of a term in its search index is changed, and the node is started again.
With --control, the file is left intact.
"""

import time
from pathlib import Path

from core_support import get_health, load_documents, stop_node, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CATEGORIES = ["bicycles", "furniture", "phones", "toys"]
DOCUMENT_COUNT = 2000


def main():
    with Cluster(3, memory="3gb") as cluster:
        url, node = cluster.urls[0], cluster.nodes[2]
        send_checked(
            url, "PUT", "/listings", {"mappings": {"properties": {"category": {"type": "keyword"}}}}
        )
        cluster.wait_for_green()
        load_documents(
            url,
            "listings",
            [
                (f"L{number}", {"category": CATEGORIES[number % 4]})
                for number in range(DOCUMENT_COUNT)
            ],
        )
        send_checked(url, "POST", "/listings/_refresh")
        stop_node(node)
        path = max(
            Path(node["data_directory"]).glob("search/*/*.cfs"),
            key=lambda each: each.stat().st_size,
        )
        content = bytearray(path.read_bytes())
        if not CONTROL:
            content[content.index(b"furniture") + 8] ^= 1
        path.write_bytes(content)
        cluster.restart(node)
        cluster.wait_for_green()
        time.sleep(
            40
        )  # Longer than a checkpoint interval, and than the delay of the log's first scrub.

        request = {
            "size": 0,
            "aggs": {
                "categories": {"terms": {"field": "category"}},
                "furniture": {"filter": {"term": {"category": "furniture"}}},
            },
        }
        expected = (DOCUMENT_COUNT // 4, {category: DOCUMENT_COUNT // 4 for category in CATEGORIES})
        wrong_answers = []
        for _ in range(20):
            status, response = try_request(
                node["url"], "POST", "/listings/_search?request_cache=false", request
            )
            if status == 200:
                aggregations = response["aggregations"]
                answer = (
                    aggregations["furniture"]["doc_count"],
                    {
                        bucket["key"]: bucket["doc_count"]
                        for bucket in aggregations["categories"]["buckets"]
                    },
                )
                if answer != expected:
                    wrong_answers.append(answer)
        if wrong_answers:
            return (
                f"{len(wrong_answers)} of 20 searches returned 200 with {wrong_answers[0]}, "
                f"expected {expected}; "
                f"health is {get_health(url)}"
            )
        return None


run_reproduction(main)
