#!/usr/bin/env python3
"""Times completions and search_as_you_type with one client, and checks the completions.

Usage: completion-rate.py PORT DOCUMENT_COUNT. It creates and deletes the index completion-rate on loopback.
"""

import bisect
import http.client
import json
import random
import sys
import time
from typing import Any

connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
generator = random.Random(1)


def send_request(method: str, path: str, body: str = "") -> Any:
    connection.request(
        method, "/completion-rate" + path, body, {"Content-Type": "application/json"}
    )
    response = json.load(connection.getresponse())
    assert "error" not in response and not response.get("errors"), str(response)[:500]
    return response


def load_titles(count: int) -> list[tuple[str, int]]:
    words = [
        "".join(generator.choices("abcdeiklmnoprstu", k=generator.randint(3, 8)))
        for _ in range(50_000)
    ]
    titles = [
        (
            " ".join(words[int(50_000 ** generator.random()) - 1] for _ in range(3)),
            i + 1,
        )
        for i in range(count)
    ]
    properties = {
        "phrase": {"type": "completion"},
        "title": {"type": "search_as_you_type"},
    }
    settings = {"number_of_shards": 2, "number_of_replicas": 0}
    send_request(
        "PUT",
        "",
        json.dumps({"settings": settings, "mappings": {"properties": properties}}),
    )
    for start in range(0, count, 2000):
        batch = titles[start : start + 2000]
        sources = [
            {"title": title, "phrase": {"input": title, "weight": weight}}
            for title, weight in batch
        ]
        send_request(
            "POST",
            "/_bulk",
            "".join('{"index":{}}\n' + json.dumps(source) + "\n" for source in sources),
        )
    send_request("POST", "/_refresh")
    return sorted(titles)


def create_body(kind: str, prefix: str) -> dict[str, Any]:
    if kind == "search_as_you_type":
        fields = ["title", "title._2gram", "title._3gram"]
        return {
            "query": {
                "multi_match": {
                    "query": prefix,
                    "type": "bool_prefix",
                    "fields": fields,
                }
            }
        }
    return {
        "suggest": {
            "box": {
                "prefix": prefix,
                "completion": {"field": "phrase", "fuzzy": kind == "fuzzy"},
            }
        }
    }


def measure_requests(kind: str, titles: list[tuple[str, int]]) -> None:
    millis = []
    for _ in range(1500):
        prefix = generator.choice(titles)[0][: generator.randint(2, 14)].rstrip()
        start = time.perf_counter()
        response = send_request(
            "POST",
            "/_search?request_cache=false",
            json.dumps(create_body(kind, prefix)),
        )
        millis.append((time.perf_counter() - start) * 1000)
        if kind == "prefix":
            matches = titles[
                bisect.bisect(titles, (prefix, 0)) : bisect.bisect(
                    titles, (prefix + "~", 0)
                )
            ]
            expected = sorted((weight for _, weight in matches), reverse=True)[:5]
            assert [
                option["_score"] for option in response["suggest"]["box"][0]["options"]
            ] == expected, prefix
    timed = sorted(millis[-500:])
    print(
        f"{len(titles)} documents, {kind}: median {timed[250]:.2f} ms, p99 {timed[495]:.2f} ms",
        flush=True,
    )


loaded_titles = load_titles(int(sys.argv[2]))
for request_kind in ("prefix", "fuzzy", "search_as_you_type"):
    measure_requests(request_kind, loaded_titles)
send_request("DELETE", "")
