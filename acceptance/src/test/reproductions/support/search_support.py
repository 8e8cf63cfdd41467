"""Index set-up and search functions that the search reproductions share."""

import json

from cluster import send_checked

BULK_SIZE = 2000


def create_index(url, index, properties, settings=None):
    send_checked(
        url,
        "PUT",
        f"/{index}",
        {
            "settings": {"number_of_shards": 1, "number_of_replicas": 0, **(settings or {})},
            "mappings": {"properties": properties},
        },
    )


def index_documents(url, index, sources_by_id):
    """Indexes sources_by_id in bulks, and refreshes index."""
    items = list(sources_by_id.items())
    for start in range(0, len(items), BULK_SIZE):
        body = "".join(
            f"{json.dumps({'index': {'_id': str(document_id)}})}\n{json.dumps(source)}\n"
            for document_id, source in items[start : start + BULK_SIZE]
        )
        response = send_checked(url, "POST", f"/{index}/_bulk", body.encode())
        if response["errors"]:
            raise RuntimeError(f"the bulk at offset {start} of index {index} has failed items")
    send_checked(url, "POST", f"/{index}/_refresh")


def run_search(url, index, body):
    return send_checked(url, "POST", f"/{index}/_search", body)


def list_ids(response):
    return [hit["_id"] for hit in response["hits"]["hits"]]


def join_failures(failures):
    return "; ".join(filter(None, failures)) or None
