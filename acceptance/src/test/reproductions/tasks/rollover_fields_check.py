"""Checks conflicting new fields during rollovers that complete or abort: each write gets 201 or
400, each saved value is searchable, and each mapped type is that of a saved value.

--control runs no rollover. --previous runs PREVIOUS_CEDARLINE.
"""

import collections
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from writes_support import count_matches, get_properties

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
TYPES = {1: "long", "word": "text"}
DYNAMIC = {"attributes": {"type": "object", "dynamic": True}}
INVALID = {"title": {"type": "long"}}
ROLLOVERS = {"plain": {}, "dynamic": DYNAMIC, "abort": INVALID, "dynamic-abort": DYNAMIC | INVALID}


def check_rollover(urls: list[str], index: str, properties: dict) -> collections.Counter:
    url, problems, saved = urls[0], collections.Counter(), collections.defaultdict(list)
    mappings = {"properties": {"attributes": {"type": "object", "dynamic": False}}}
    settings = {"number_of_shards": 6, "mapping.total_fields.limit": 5000}
    send_checked(url, "PUT", f"/{index}", {"settings": settings, "mappings": mappings})
    send_checked(url, "PUT", f"/{index}/_doc/first", {"title": "word"})

    def write_document(document: dict) -> tuple[int, dict]:
        return send_request(random.choice(urls), "POST", f"/{index}/_doc", document, timeout=70)

    body = {"mappings": {"properties": properties}}
    task = None if CONTROL else send_checked(url, "POST", f"/{index}/_rollover", body)["task"]
    unsaved_fields, statuses = set(), collections.Counter()
    with ThreadPoolExecutor(6) as pool:
        for step in range(30 if CONTROL else 150):
            documents = []
            for writer in range(6):
                shared = {f"shared_{step}": random.choice(list(TYPES))}
                document = {"attributes": shared} if step % 2 else shared
                documents.append(document | ({f"own_{step}_{writer}": 1} if writer % 2 else {}))
            for document, (status, response) in zip(
                documents, pool.map(write_document, documents), strict=False
            ):
                statuses[status] += 1
                if status == 201:
                    for field in document.keys() - {"attributes"}:
                        saved[field].append(document[field])
                elif status != 400:
                    problems[f"{status} {response['error']['reason']}"] += 1
            final_unsaved_fields = {
                field
                for field, mapping in get_properties(url, index).items()
                if "_" in field and mapping["type"] not in map(TYPES.get, saved.get(field, []))
            }
            unsaved_fields |= final_unsaved_fields
            if task and send_checked(url, "GET", f"/_tasks/{task}").get("completed"):
                break
    send_checked(url, "POST", f"/{index}/_refresh")
    for field, values in saved.items():
        if count_matches(url, index, {"match": {field: values[0]}}) != values.count(values[0]):
            problems["unsearchable"] += 1
    problems["mapped without a saved value"] = len(unsaved_fields)
    problems["still so at the end"] = len(final_unsaved_fields)
    print(index, dict(statuses), dict(problems))
    return +problems


def main() -> str | None:
    problems = collections.Counter()
    with Cluster(3, executable=EXECUTABLE) as cluster:
        for number in range(2):
            for name, properties in ROLLOVERS.items():
                problems += check_rollover(cluster.urls, f"{name}-{number}", properties)
    return str(dict(problems)) if problems else None


if __name__ == "__main__":
    run_reproduction(main)
