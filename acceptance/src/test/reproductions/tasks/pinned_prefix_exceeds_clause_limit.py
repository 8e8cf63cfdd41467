"""W21, W22: `_delete_by_query` must accept a phrase prefix on eight fields, as a search does.

The plan has one copy of the query for each hash range, and the copies must not share the limit of
1,024 clauses. --control uses one node. EXECUTABLE selects another release.
"""

import os
import random

from by_query_support import list_matching_ids
from writes_support import index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

FIELDS = ["title", "description", "brand", "model", "category", "seller", "city", "tags"]
QUERY = {"multi_match": {"query": "sam", "type": "phrase_prefix", "fields": FIELDS}}


def main():
    generator = random.Random(1)
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(1 if CONTROL else 3, memory="3gb", cores=3, executable=executable) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 6, "number_of_replicas": 0}
        mappings = {"properties": {field: {"type": "text"} for field in FIELDS}}
        send_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        documents = {
            f"L{number}": {field: f"sam{generator.randrange(9999)}" for field in FIELDS}
            for number in range(600)
        }
        index_documents(url, "listings", documents)
        match_count = len(list_matching_ids(url, "listings", QUERY))
        status, response = send_request(url, "POST", "/listings/_delete_by_query", {"query": QUERY})
        if status == 200 and response["deleted"] == match_count:
            return None
        return f"a search has {match_count} hits, but the deletion got {status} {response}"


run_reproduction(main)
