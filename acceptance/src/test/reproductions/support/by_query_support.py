"""Request helpers that the reproductions of by-query tasks share."""

from operations_support import call_checked

from cluster import send_checked, wait_for_task


def create_index(url, index, mappings=None, settings=None):
    body = {"settings": {"number_of_replicas": 0, **(settings or {})}, "mappings": mappings or {}}
    send_checked(url, "PUT", f"/{index}", body)


def list_matching_ids(url, index, query):
    """Refreshes index, and returns the ids of all documents that match query."""
    send_checked(url, "POST", f"/{index}/_refresh")
    ids = set()
    body = {"query": query, "size": 10_000, "_source": False, "sort": ["_id"]}
    while hits := send_checked(url, "POST", f"/{index}/_search", body)["hits"]["hits"]:
        ids.update(hit["_id"] for hit in hits)
        body["search_after"] = hits[-1]["sort"]
    return ids


def finish_throttled_task(url, task):
    """Removes the throttle of a by-query task, and returns its response."""
    send_checked(url, "POST", f"/_delete_by_query/{task}/_rethrottle?requests_per_second=-1")
    return wait_for_task(url, task)["response"]


def describe_counts(response):
    names = ("total", "updated", "deleted", "version_conflicts")
    counts = {name: response[name] for name in names if name in response}
    return {**counts, "failures": len(response.get("failures", []))}


def read_documents(url, index_name):
    """Returns the sources of up to 10,000 documents by id, after a refresh."""
    call_checked(url, "POST", f"/{index_name}/_refresh")
    hits = call_checked(url, "POST", f"/{index_name}/_search", {"size": 10000})["hits"]["hits"]
    return {hit["_id"]: hit["_source"] for hit in hits}


def search_ids(url, index, query):
    return sorted(list_matching_ids(url, index, query))
