"""Request helpers that the write and housekeeping reproductions share."""

import json

from cluster import (
    send_checked,
    send_request,
)


def encode_bulk(lines):
    return b"".join(
        (line if isinstance(line, bytes) else json.dumps(line).encode()) + b"\n" for line in lines
    )


def send_bulk(url, path, lines, headers=None, timeout=60):
    """Returns the result object of each item."""
    status, response = send_request(url, "POST", path, encode_bulk(lines), headers, timeout)
    if status != 200:
        raise RuntimeError(f"POST {path}: {status} {json.dumps(response)[:300]}")
    return [next(iter(item.values())) for item in response["items"]]


def index_documents(url, index, sources_by_id):
    entries = list(sources_by_id.items())
    for start in range(0, len(entries), 2000):
        lines = [
            line
            for document_id, source in entries[start : start + 2000]
            for line in ({"index": {"_id": document_id}}, source)
        ]
        if failed := [
            item
            for item in send_bulk(url, f"/{index}/_bulk?timeout=50s", lines)
            if item["status"] >= 300
        ]:
            raise RuntimeError(f"{len(failed)} items failed, the first with {failed[0]}")


def read_events(url, consumer):
    events, body = [], {"max_events": 10000}
    for _ in range(10000):
        page = send_checked(url, "POST", f"/_feed/{consumer}/_read", body)
        events += page["events"]
        body["cursor"] = page["cursor"]
        if page["caught_up"]:
            return events
    raise RuntimeError(f"consumer {consumer} is not caught up after 10000 pages")


def count_matches(url, index, query):
    body = {"query": query, "size": 0, "track_total_hits": True}
    return send_checked(url, "POST", f"/{index}/_search?preference=_local", body)["hits"]["total"][
        "value"
    ]


def get_properties(url, index):
    return send_checked(url, "GET", f"/{index}/_mapping")[index]["mappings"].get("properties", {})
