#!/usr/bin/env python3
"""Measures server CPU time per search for storefront features; see journal/search-features.md.

  time-search-features.py load PORT [DOCUMENT_COUNT]
  time-search-features.py time PORT:PID PORT:PID [CASE...]

Each engine is one node on 127.0.0.1. `time` alternates between the engines, sends both the same
searches, and compares their totals.
"""
import http.client
import itertools
import json
import os
import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

BATCH_SIZE = 2000
CLIENT_COUNT = 4
ROUND_COUNT = 3
WARMUP_CPU_SECONDS = 8
ROUND_CPU_SECONDS = 4
SYLLABLES = [consonant + vowel for consonant in "bdfgklmnprst" for vowel in "aeiou"]
WORDS = ["".join(parts) for parts in itertools.product(SYLLABLES, repeat=3)]
random.Random(0).shuffle(WORDS)
WORDS = WORDS[:30_000]
ZIPF_WEIGHTS = list(itertools.accumulate(1 / (rank + 5) for rank in range(len(WORDS))))
COLORS = WORDS[100:112]
SYNONYMS = [f"{WORDS[i]}, {WORDS[i + 1000]} {WORDS[i + 2000]}" for i in range(20, 220)]
DEFINITION = {
    "settings": {"number_of_shards": 4, "number_of_replicas": 0, "analysis": {
        "filter": {"rules": {"type": "synonym_graph", "synonyms": SYNONYMS}},
        "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["lowercase", "rules"]}}}},
    "mappings": {"properties": {
        "number": {"type": "long"}, "title": {"type": "text"}, "description": {"type": "text"},
        "seller": {"type": "keyword"}, "category": {"type": "keyword"}, "price": {"type": "long"},
        "offers": {"type": "nested", "properties": {
            "price": {"type": "long"}, "color": {"type": "keyword"}}}}}}


def send(connection, method, path, body=None):
    text = body if body is None or isinstance(body, str) else json.dumps(body)
    connection.request(method, path, text, {"Content-Type": "application/json"})
    response = connection.getresponse()
    result = json.loads(response.read())
    if response.status >= 300:
        raise RuntimeError(f"{method} {path}: {result}")
    return result


def connect(port):
    return http.client.HTTPConnection("127.0.0.1", port, timeout=600)


def draw_words(rng, count):
    return " ".join(rng.choices(WORDS, cum_weights=ZIPF_WEIGHTS, k=count))


def load_batch(port, first_number):
    rng = random.Random(first_number)
    items = []
    for number in range(first_number, first_number + BATCH_SIZE):
        document = {
            "number": number, "title": draw_words(rng, 6), "price": rng.randrange(100_000),
            "description": " ".join(draw_words(rng, 10).capitalize() + "." for _ in range(4)),
            "seller": f"s{int(100_000 ** rng.random())}",
            "category": f"c{int(200 ** rng.random())}",
            "offers": [{"price": rng.randrange(1000), "color": rng.choice(COLORS)}
                       for _ in range(rng.randrange(5))]}
        items.append(f'{{"index":{{"_id":"p{number}"}}}}\n{json.dumps(document)}\n')
    while items:
        results = send(connect(port), "POST", "/products/_bulk", "".join(items))["items"]
        statuses = [result["index"]["status"] for result in results]
        if any(status >= 300 and status != 429 for status in statuses):
            raise RuntimeError(f"bulk statuses {set(statuses)}")
        items = [item for item, status in zip(items, statuses) if status == 429]


def load_documents(port, document_count):
    send(connect(port), "PUT", "/products", DEFINITION)
    with ProcessPoolExecutor(4) as pool:
        list(pool.map(load_batch, itertools.repeat(port), range(0, document_count, BATCH_SIZE)))
    send(connect(port), "POST", "/products/_refresh")


def draw_word(rng):
    """Returns a word of one of the ranks 20 to 2,000, with frequent words more often."""
    return WORDS[int(20 * 100 ** rng.random())]


def match_title(rng):
    return {"match": {"title": f"{draw_word(rng)} {draw_word(rng)}"}}


def match_phrase(rng):
    return {"match_phrase": {"description": f"{draw_word(rng)} {WORDS[rng.randrange(20)]}"}}


def filter_category(rng):
    return {"term": {"category": f"c{int(200 ** rng.random())}"}}


def match_offers(rng, **options):
    clauses = [{"term": {"offers.color": rng.choice(COLORS)}},
               {"range": {"offers.price": {"lt": rng.randrange(50, 1000)}}}]
    return {"nested": {"path": "offers", "query": {"bool": {"must": clauses}}, **options}}


def highlight_description(query):
    return {"query": query, "highlight": {"fields": {"title": {}, "description": {}}}}


CASES = {
    "match (baseline)": lambda r: {"query": match_title(r)},
    "nested": lambda r: {"query": match_offers(r)},
    "nested, few matches": lambda r: {"query": {"nested": {
        "path": "offers", "query": {"term": {"offers.price": r.randrange(1000)}}}}},
    "nested filter": lambda r: {"query": {"bool": {"must": match_title(r), "filter": match_offers(r)}}},
    "nested inner_hits": lambda r: {
        "query": {"bool": {"must": match_title(r), "filter": match_offers(r, inner_hits={})}}},
    "nested sort": lambda r: {"query": match_title(r), "sort": {"offers.price": {"nested": {
        "path": "offers", "filter": {"term": {"offers.color": r.choice(COLORS)}}}}}},
    "nested aggregation": lambda r: {"size": 0, "query": match_title(r), "aggs": {"offers": {
        "nested": {"path": "offers"}, "aggs": {"colors": {
            "terms": {"field": "offers.color"}, "aggs": {"products": {"reverse_nested": {}}}}}}}},
    "collapse by score": lambda r: {"query": match_title(r), "collapse": {"field": "seller"}},
    "collapse by price": lambda r: {
        "query": filter_category(r), "sort": "price", "collapse": {"field": "seller"}},
    "collapse inner_hits": lambda r: {
        "query": match_title(r), "collapse": {"field": "seller", "inner_hits": {"name": "more"}}},
    "highlight": lambda r: highlight_description(
        {"multi_match": {"query": match_title(r)["match"]["title"], "fields": ["title", "description"]}}),
    "match_phrase (baseline)": lambda r: {"query": match_phrase(r)},
    "highlight phrase": lambda r: highlight_description(match_phrase(r)),
    "match_phrase_prefix": lambda r: {
        "query": {"match_phrase_prefix": {"title": f"{draw_word(r)} {draw_word(r)[:4]}"}}},
    "match_bool_prefix": lambda r: {
        "query": {"match_bool_prefix": {"title": f"{draw_word(r)} {draw_word(r)[:4]}"}}},
    "synonyms": lambda r: {"query": {"match": {"title": {
        "query": f"{WORDS[r.randrange(20, 220)]} {draw_word(r)}", "analyzer": "synonyms"}}}},
    "synonym phrase": lambda r: {"query": {"match_phrase": {"title": {
        "query": f"{WORDS[r.randrange(20, 220)]} {draw_word(r)}", "analyzer": "synonyms"}}}},
    "simple_query_string": lambda r: {"query": {"simple_query_string": {
        "query": f"({draw_word(r)} | {draw_word(r)[:5]}*) +{draw_word(r)} -{draw_word(r)}",
        "fields": ["title^2", "description"], "default_operator": "and"}}},
    "regexp": lambda r: {"query": {"regexp": {"title": f"{draw_word(r)[:3]}[aeiou].*[ao]"}}},
    "point in time": lambda r: {"query": filter_category(r), "size": 20, "pit": {},
                                "sort": ["price", "number"], "search_after": [r.randrange(90_000), 0]},
    "scroll (a category)": lambda r: {"query": {"term": {"category": f"c{r.randrange(5, 40)}"}},
                                      "size": 1000, "sort": "_doc", "_source": False},
}


class Engine:
    def __init__(self, address):
        self.port, self.pid = map(int, address.split(":"))
        path = "/products/_search/point_in_time?keep_alive=2h"
        self.point_in_time = send(connect(self.port), "POST", path)["pit_id"]

    def read_cpu_seconds(self):
        with open(f"/proc/{self.pid}/stat") as file:
            fields = file.read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def count_matches(self, connection, body):
        if "pit" in body:
            page = send(connection, "POST", "/_search", {**body, "pit": {"id": self.point_in_time}})
            return page["hits"]["total"]["value"]
        if body.get("sort") != "_doc":
            page = send(connection, "POST", "/products/_search?request_cache=false", body)
            return page["hits"]["total"]["value"]
        page = send(connection, "POST", "/products/_search?scroll=1m", body)
        hit_count = 0
        while page["hits"]["hits"]:
            hit_count += len(page["hits"]["hits"])
            page = send(connection, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
        send(connection, "DELETE", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
        return hit_count

    def run_searches(self, bodies):
        """Returns the CPU seconds for each search, and the totals."""
        def run_client(index):
            connection = connect(self.port)
            return [self.count_matches(connection, body) for body in bodies[index::CLIENT_COUNT]]
        start = self.read_cpu_seconds()
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            totals = list(pool.map(run_client, range(CLIENT_COUNT)))
        return (self.read_cpu_seconds() - start) / len(bodies), totals


def warm_up(name, engines):
    """Returns the lowest CPU seconds for each search."""
    rng = random.Random("warm-up " + name)
    costs = []
    for engine in engines:
        start, count = engine.read_cpu_seconds(), 20
        while engine.read_cpu_seconds() - start < WARMUP_CPU_SECONDS:
            cost, _ = engine.run_searches([CASES[name](rng) for _ in range(count)])
            count = min(2 * count, 2000)
        costs.append(cost)
    return min(costs)


def time_case(name, engines, cost):
    rng = random.Random(name)
    count = max(40, int(ROUND_CPU_SECONDS / cost))
    results = [[] for _ in engines]
    for _ in range(ROUND_COUNT):
        bodies = [CASES[name](rng) for _ in range(count)]
        runs = [engine.run_searches(bodies) for engine in engines]
        if runs[0][1] != runs[1][1]:
            raise RuntimeError(f"the totals of case [{name}] differ")
        for result, (run_cost, _) in zip(results, runs):
            result.append(1000 * run_cost)
    cells = [f"{statistics.median(r):.2f} ({min(r):.2f}-{max(r):.2f})" for r in results]
    ratio = statistics.median(results[1]) / statistics.median(results[0])
    print(f"| {name} | {cells[0]} | {cells[1]} | {ratio:.1f} |", flush=True)


if __name__ == "__main__":
    if len(sys.argv) in (3, 4) and sys.argv[1] == "load":
        load_documents(int(sys.argv[2]), int(sys.argv[3]) if len(sys.argv) == 4 else 1_000_000)
    elif len(sys.argv) >= 4 and sys.argv[1] == "time":
        compared_engines = [Engine(address) for address in sys.argv[2:4]]
        # Compiling one case's code can deoptimise another's, so all are warmed up before any is timed.
        for _ in range(2):
            case_costs = {case: warm_up(case, compared_engines) for case in sys.argv[4:] or CASES}
        for case, case_cost in case_costs.items():
            time_case(case, compared_engines, case_cost)
    else:
        sys.exit(__doc__)
