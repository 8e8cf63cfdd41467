"""search-80 (S7, docs/upgrade.md): during a rolling upgrade from 0.4.0, old nodes score every
percolator hit 1 and new nodes by its saved query, so pages repeat and skip saved searches.

--control leaves all nodes on 0.4.0.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

QUERY_COUNT = 60
WORDS = ["old", "brass", "desk", "lamp"]
PERCOLATE = {"percolate": {"field": "query", "document": {"title": " ".join(WORDS)}}}


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_4_0"])
        url = nodes[0].url
        properties = {"query": {"type": "percolator"}, "title": {"type": "text"}}
        definition = {"settings": {"number_of_shards": 3}, "mappings": {"properties": properties}}
        call_checked(url, "PUT", "/saved", definition)
        queries = [
            (f"S{n}", {"query": {"match": {"title": " ".join(WORDS[: 1 + n % 4])}}})
            for n in range(QUERY_COUNT)
        ]
        write_documents(url, "saved", queries)
        call_checked(url, "POST", "/saved/_refresh")
        nodes[2].stop()
        if not CONTROL:
            nodes[2].executable = CURRENT_EXECUTABLE
        nodes[2].start()
        wait_for_green(nodes)
        violations = []
        for mode in ("from", "search_after"):
            worst_count = QUERY_COUNT
            for attempt in range(12):
                ids, position = set(), {}
                for page in range(QUERY_COUNT // 10):
                    body = {"query": PERCOLATE, "size": 10, **position}
                    if mode == "search_after":
                        body["sort"] = ["_score", "_id"]
                    page_url = nodes[(attempt + page) % 3].url
                    hits = call_checked(page_url, "POST", "/saved/_search", body)["hits"]["hits"]
                    if not hits:
                        break
                    ids.update(hit["_id"] for hit in hits)
                    position = {mode: 10 * (page + 1) if mode == "from" else hits[-1]["sort"]}
                worst_count = min(worst_count, len(ids))
            if worst_count < QUERY_COUNT:
                violations.append(f"pages by {mode} return {worst_count} of {QUERY_COUNT} matches")
        return "; ".join(violations) or None


run_reproduction(main)
