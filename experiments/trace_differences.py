"""Traces the differences from OpenSearch in phrase prefixes, scores and facets.

Usage: trace_differences.py CEDARLINE_URL OPENSEARCH_URL, after `measure-mix.sh load`. It copies the
titles to an index of one shard on each server. See journal/bugs/K10-unexplained-differences.md.
"""

import json
import re
import sys
import urllib.request
from collections.abc import Iterator
from random import Random

from mix_harness import (
    IndexClient,
    Json,
    Parameters,
    Sample,
    Target,
    fetch_sample,
    find_difference,
    require_exact_buckets,
)
from resale_mix import build_filter_dialog

SEARCH_COUNT = 100
BULK_SIZE = 5000


def send_request(url: str, method: str, path: str, body: Json | None = None) -> Json:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(url + path, data, headers, method=method)
    with urllib.request.urlopen(request) as response:
        result: Json = json.load(response)
        return result


def run_search(url: str, index_name: str, body: Json) -> Json:
    return send_request(url, "POST", f"/{index_name}/_search?request_cache=false", body)


def read_titles(url: str) -> dict[str, str]:
    titles = {}
    body = {"size": BULK_SIZE, "_source": ["title"]}
    page = send_request(url, "POST", "/listings/_search?scroll=1m", body)
    while hits := page["hits"]["hits"]:
        titles.update({hit["_id"]: hit["_source"]["title"] for hit in hits})
        body = {"scroll": "1m", "scroll_id": page["_scroll_id"]}
        page = send_request(url, "POST", "/_search/scroll", body)
    return titles


def send_bulks(url: str, index_name: str, items: list[list[Json]]) -> None:
    client = IndexClient(Target(url, index_name, True))
    for start in range(0, len(items), BULK_SIZE):
        lines = [json.dumps(line) for item in items[start : start + BULK_SIZE] for line in item]
        if client.post_text("_bulk", "\n".join(lines) + "\n")["errors"]:
            raise RuntimeError(f"a bulk for {index_name} on {url} has failed items")
    send_request(url, "POST", f"/{index_name}/_refresh")


def copy_titles(url: str, titles: dict[str, str]) -> None:
    (index,) = send_request(url, "GET", "/listings/_mapping").values()
    mappings = {"properties": {"title": index["mappings"]["properties"]["title"]}}
    settings = {"number_of_shards": 1, "number_of_replicas": 0}
    send_request(url, "PUT", "/single", {"settings": settings, "mappings": mappings})
    items = [[{"index": {"_id": key}}, {"title": title}] for key, title in titles.items()]
    send_bulks(url, "single", items)


def draw_parameters(sample: Sample) -> Iterator[Parameters]:
    random = Random(1)
    return (Parameters(sample, random) for _ in range(SEARCH_COUNT))


def trace_prefixes(urls: list[str], sample: Sample, words: set[str]) -> None:
    for index_name in ("listings", "single"):
        for limit in (50, 1000):
            term_counts = []
            for parameters in draw_parameters(sample):
                text = parameters.draw_partial_text()
                query = {"match_phrase_prefix": {"title": {"query": text, "max_expansions": limit}}}
                body = {"size": 0, "track_total_hits": True, "query": query}
                first, second = (run_search(url, index_name, body)["hits"]["total"] for url in urls)
                if first != second:
                    prefix = text.split()[-1].lower()
                    term_counts.append(sum(word.startswith(prefix) for word in words))
            print(
                f"{index_name}, max_expansions {limit}: {len(term_counts)} totals differ;"
                f" their prefixes have at least {min(term_counts, default=0)} terms"
            )


def trace_scores(urls: list[str], sample: Sample) -> None:
    errors = []
    for parameters in draw_parameters(sample):
        body = {"_source": False, "query": {"match": {"title": parameters.draw_text()}}}
        first, second = (
            run_search(url, index_name, body)["hits"]["max_score"]
            for url, index_name in zip(urls, ("listings", "single"), strict=True)
        )
        errors.append(abs(first / second - 1) if second else 0)
    epoch = send_request(urls[0], "GET", "/listings/_term_statistics", {"field": "title"})
    print(
        f"epoch of {epoch['doc_count']} titles: {sum(error > 1e-6 for error in errors)} scores"
        f" differ, by at most {max(errors):.4%}"
    )


def list_buckets(url: str, body: Json) -> Json:
    facets = run_search(url, "listings", body)["aggregations"]
    return {name: facet["values"]["buckets"] for name, facet in facets.items()}


def trace_facets(urls: list[str], sample: Sample) -> None:
    inexact_counts = [0, 0]
    for parameters in draw_parameters(sample):
        body = build_filter_dialog(parameters)
        answers = [list_buckets(url, body) for url in urls]
        require_exact_buckets(body)
        exact = list_buckets(urls[1], body)
        for index, answer in enumerate(answers):
            inexact_counts[index] += find_difference(answer, exact, "") is not None
    print(f"facets that differ from OpenSearch's with shard_size 50,000: {inexact_counts}")


def trace_deletions(urls: list[str], sample: Sample, deleted_ids: list[str]) -> None:
    """Compares the scores after a deletion, and with a new epoch after a merge."""
    items = [[{"delete": {"_id": key}}] for key in deleted_ids]
    send_bulks(urls[0], "listings", items)
    send_request(urls[1], "DELETE", "/single")
    copy_titles(urls[1], read_titles(urls[0]))
    trace_scores(urls, sample)
    send_request(urls[0], "POST", "/listings/_forcemerge?max_num_segments=1")
    send_request(urls[0], "POST", "/listings/_term_statistics/_refresh")
    trace_scores(urls, sample)


def main(urls: list[str]) -> None:
    sample = fetch_sample(Target(urls[0], "listings", True), 2000, 1)
    titles = read_titles(urls[0])
    expired_ids = read_titles(urls[1]).keys() - titles.keys()
    send_bulks(urls[1], "listings", [[{"delete": {"_id": key}}] for key in expired_ids])
    for url in urls:
        copy_titles(url, titles)
    send_request(urls[1], "POST", "/listings,single/_forcemerge?max_num_segments=1")
    send_request(urls[1], "POST", "/listings,single/_refresh")
    print(f"{len(titles)} listings, without {len(expired_ids)} that have expired")
    trace_facets(urls, sample)
    words = {word for title in titles.values() for word in re.findall(r"\w+", title.lower())}
    trace_prefixes(urls, sample, words)
    trace_deletions(urls, sample, sorted(titles)[:200])


if __name__ == "__main__":
    main(sys.argv[1:])
