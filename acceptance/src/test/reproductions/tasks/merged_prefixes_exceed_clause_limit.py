"""core-83: `_delete_by_query` must accept a query that a search accepts, although the terms of its
prefix in all shards together exceed the limit of 1,024 clauses with its other clauses.

--control has no other clauses.
"""

from by_query_support import list_matching_ids
from writes_support import index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 900
PREFIX = {"match_phrase_prefix": {"title": {"query": "lamp", "max_expansions": 1000}}}
OTHER_CLAUSES = [{"term": {"title": f"sofa{number}"}} for number in range(0 if CONTROL else 200)]
QUERY = {"bool": {"should": [PREFIX, *OTHER_CLAUSES]}}


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 6, "number_of_replicas": 0}
        mappings = {"properties": {"title": {"type": "text"}}}
        send_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        documents = {f"L{number}": {"title": f"lamp{number}"} for number in range(DOCUMENT_COUNT)}
        index_documents(url, "listings", documents)
        match_count = len(list_matching_ids(url, "listings", QUERY))
        status, response = send_request(url, "POST", "/listings/_delete_by_query", {"query": QUERY})
        if status == 200 and response["deleted"] == match_count == DOCUMENT_COUNT:
            return None
        return f"a search has {match_count} hits, but the deletion got {status} {response}"


run_reproduction(main)
