"""core-28 (S4): multi_match multiplies the boosts of a field that it lists twice. In OpenSearch
3.5, the last one applies.

--control lists the field once. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def check_ranking(url: str) -> str | None:
    create_index(url, "listings", {"title": {"type": "text"}, "brand": {"type": "text"}})
    sources = {"title": {"title": "oak", "brand": "x"}, "brand": {"title": "x", "brand": "oak"}}
    index_documents(url, "listings", sources)
    fields = ([] if CONTROL else ["title^2"]) + ["title^2", "brand^3"]
    query = {"multi_match": {"query": "oak", "fields": fields}}
    ids = list_ids(run_search(url, "listings", {"query": query}))
    return None if ids == ["brand", "title"] else f"the fields {fields} rank the hits as {ids}"


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster:
        return check_ranking(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
