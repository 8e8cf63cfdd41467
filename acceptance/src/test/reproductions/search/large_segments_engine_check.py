"""Compares the batch engine and its caches with Lucene's scorers on large segments, under
concurrent searches, between edits, splits and rollovers (S6, S7, S8).
"""

import argparse
import collections
import itertools
import json
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import encode_ndjson

from cluster import Cluster, run_reproduction, send_checked, send_request

WORDS = ["".join(parts) for parts in itertools.product("bdklmst", "aeio", "knrst", ["", "a", "er"])]
random.Random(0).shuffle(WORDS)
WORD_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))
START_MILLIS, DAY_MILLIS = 1_700_000_000_000, 86_400_000
NUMBER_FIELDS = ["price", "stock", "rating", "created", "sizes", "weight", "serial"]
KEYWORD_FIELDS = ["category", "brand", "tags", "seller"]
PROPERTIES = {
    "title": {"type": "text"},
    "body": {"type": "text"},
    **{field: {"type": "keyword"} for field in KEYWORD_FIELDS},
    "price": {"type": "scaled_float", "scaling_factor": 100},
    "stock": {"type": "integer"},
    "rating": {"type": "float"},
    "weight": {"type": "double"},
    "serial": {"type": "long"},
    "sizes": {"type": "short"},
    "created": {"type": "date"},
    "sold": {"type": "boolean"},
    "location": {"type": "geo_point"},
    "offers": {
        "type": "nested",
        "properties": {"color": {"type": "keyword"}, "amount": {"type": "integer"}},
    },
}
CITIES = [(52.5, 13.4), (40.7, -74.0), (-17.0, 179.9), (89.5, 0.0), (0.0, 0.0)]


def create_text(rng, word_count):
    return " ".join(rng.choices(WORDS, cum_weights=WORD_WEIGHTS, k=word_count))


def create_point(rng):
    latitude, longitude = rng.choice(CITIES)
    spread = rng.choice([0, 0.05, 1, 10])
    return {
        "lat": round(max(-90, min(90, rng.gauss(latitude, spread))), 4),
        "lon": round((rng.gauss(longitude, spread) + 180) % 360 - 180, 4),
    }


def create_value(rng, field):
    match field:
        case "category":
            return f"c{int(rng.expovariate(0.3))}"
        case "brand":
            return f"b{int(rng.paretovariate(0.6)) % 3000}"
        case "tags":
            return create_text(rng, 1)
        case "seller":
            return f"seller-{rng.randrange(60_000)}"
        case "price":
            return rng.choice([0, 9.99, 10, round(rng.lognormvariate(4, 2), 2), rng.randrange(500)])
        case "stock":
            return rng.choice([0, 0, 1, 1, rng.randrange(-5, 50)])
        case "rating":
            return rng.randrange(51) / 10
        case "weight":
            return rng.choice([0.0, -0.0, rng.gauss(0, 100), rng.random(), rng.random()])
        case "serial":
            return rng.randrange(-(2**63), 2**63) if rng.random() < 0.01 else rng.randrange(10**6)
        case "sizes":
            return rng.randrange(30, 50, 2)
        case "created":
            return START_MILLIS + rng.randrange(400 * 24) * 3_600_000
        case "sold":
            return rng.random() < 0.1


def create_document(rng, has_offers):
    document = {"title": create_text(rng, rng.randint(1, 8))}
    for field in [*KEYWORD_FIELDS, *NUMBER_FIELDS, "sold"]:
        if field in ("tags", "sizes"):
            document[field] = [create_value(rng, field) for _ in range(rng.randrange(4))]
        elif field in ("category", "price", "created", "sold") or rng.random() < 0.8:
            document[field] = create_value(rng, field)
    if rng.random() < 0.7:
        document["body"] = [
            create_text(rng, rng.choice([3, 8, 8, 12, 70])) for _ in range(rng.choice([1, 1, 1, 2]))
        ]
    if rng.random() < 0.9:
        document["location"] = create_point(rng)
    if has_offers and rng.random() < 0.2:
        document["offers"] = [
            {"color": rng.choice("rgb"), "amount": rng.randrange(100)}
            for _ in range(rng.randint(1, 3))
        ]
    return document


def create_filter(rng, depth=0):
    kind = rng.randrange(14 if depth < 2 else 12)
    if kind < 4:
        field = rng.choice(["category", "category", "brand", "tags", "sold", "stock", "sizes"])
        return {"term": {field: create_value(rng, field)}}
    if kind == 4:
        field = rng.choice(KEYWORD_FIELDS + NUMBER_FIELDS)
        return {"terms": {field: [create_value(rng, field) for _ in range(rng.choice([2, 5, 40]))]}}
    if kind < 8:
        field = rng.choice([*NUMBER_FIELDS, "price", "created", "brand"])
        low, high = sorted(create_value(rng, field) for _ in range(2))
        bounds = [(rng.choice(["gt", "gte"]), low), (rng.choice(["lt", "lte"]), high)]
        return {"range": {field: dict(rng.sample(bounds, rng.randint(1, 2)))}}
    if kind == 8:
        return {"exists": {"field": rng.choice([*KEYWORD_FIELDS, *NUMBER_FIELDS, "body"])}}
    if kind == 9:
        distance = rng.choice(["1m", "3km", "25km", "300km", "9000km"])
        return {"geo_distance": {"distance": distance, "location": create_point(rng)}}
    if kind == 10:
        return rng.choice(
            [
                {"prefix": {"title": create_text(rng, 1)[:2]}},
                {"wildcard": {"brand": f"*{rng.randrange(10)}"}},
                {"ids": {"values": [f"listing-{rng.randrange(99_999)}" for _ in range(50)]}},
                {
                    "nested": {
                        "path": "offers",
                        "query": {"term": {"offers.color": "r"}},
                    }
                },
            ]
        )
    if kind == 11:
        return create_match(rng)
    occurrence = rng.choice(["should", "must_not", "filter"])
    return {"bool": {occurrence: [create_filter(rng, depth + 1) for _ in range(rng.randint(1, 3))]}}


def create_match(rng):
    field, text = (
        rng.choice(["title", "title", "body"]),
        create_text(rng, rng.choice([1, 1, 2, 2, 3])),
    )
    operator = rng.choice(["and", "or"])
    match_type = rng.choice(["best_fields", "most_fields", "cross_fields", "phrase", "bool_prefix"])
    return rng.choice(
        [
            {"match": {field: {"query": text, "operator": operator}}},
            {"match": {field: {"query": text, "operator": operator}}},
            {"match": {field: {"query": text, "operator": operator, "fuzziness": 1}}},
            {"match": {field: {"query": create_text(rng, 4), "minimum_should_match": 2}}},
            {"match_phrase": {field: {"query": text, "slop": rng.choice([0, 0, 1, 3, 110])}}},
            {"match_phrase_prefix": {field: text[:-1]}},
            {
                "multi_match": {
                    "query": text,
                    "fields": ["title^3", "body"],
                    "type": match_type,
                    "operator": operator,
                    "tie_breaker": rng.choice([0, 0.3]),
                }
            },
        ]
    )


def create_function(rng):
    decay = rng.choice(["gauss", "exp", "linear"])
    modifier = rng.choice(["none", "log1p", "sqrt", "square", "ln2p"])
    function = rng.choice(
        [
            {
                "field_value_factor": {
                    "field": rng.choice(["rating", "price", "sizes"]),
                    "missing": rng.choice([1, 900]),
                    "modifier": modifier,
                }
            },
            {decay: {"created": {"origin": create_value(rng, "created"), "scale": "30d"}}},
            {decay: {"location": {"origin": create_point(rng), "scale": "50km"}}},
            {
                decay: {
                    rng.choice(["stock", "sizes", "weight"]): {
                        "origin": 35,
                        "scale": 9,
                        "offset": 1,
                    },
                    "multi_value_mode": rng.choice(["min", "max", "avg", "sum"]),
                }
            },
            {"filter": create_filter(rng, 1), "weight": rng.choice([0, 0.5, 3])},
        ]
    )
    if rng.random() < 0.2:
        function |= {"filter": create_filter(rng, 2), "weight": 2}
    return function


def create_query(rng):
    clauses = {"filter": [create_filter(rng) for _ in range(rng.choice([0, 1, 1, 2, 3]))]}
    if rng.random() < 0.55:
        clauses["must"] = [create_match(rng)]
    if rng.random() < 0.2:
        clauses["must_not"] = [create_filter(rng, 1)]
    if rng.random() < 0.2:
        proximity = {
            "field": "created",
            "origin": create_value(rng, "created"),
            "pivot": "7d",
        }
        clauses["should"] = [rng.choice([create_filter(rng, 1), {"distance_feature": proximity}])]
    query = {"bool": clauses}
    if rng.random() < 0.25:
        return {
            "function_score": {
                "query": query,
                "functions": [create_function(rng) for _ in range(rng.randint(1, 3))],
                "score_mode": rng.choice(["multiply", "sum", "avg", "first", "max", "min"]),
                "boost_mode": rng.choice(["multiply", "sum", "avg", "replace", "max", "min"]),
            }
        }
    if rng.random() < 0.05:
        return {
            "boosting": {
                "positive": query,
                "negative": create_filter(rng),
                "negative_boost": 0.2,
            }
        }
    return query


def create_aggregation(rng, depth=0):
    field = rng.choice(["price", "stock", "rating", "sizes", "weight"])
    if depth == 2 or rng.random() < 0.25 + 0.4 * depth:
        return {rng.choice(["min", "max", "sum", "avg", "stats", "value_count"]): {"field": field}}
    low, high = sorted(create_value(rng, field) for _ in range(2))
    aggregation = rng.choice(
        [
            {"terms": {"field": rng.choice(["category", "sold", "stock", "sizes"])}},
            {
                "terms": {
                    "field": "category" if depth else rng.choice(KEYWORD_FIELDS),
                    "order": rng.choice([{"_count": "desc"}, {"_count": "asc"}, {"_key": "desc"}]),
                }
            },
            {
                "range": {
                    "field": field,
                    "ranges": [{"to": low}, {"from": low, "to": high}, {"from": low}],
                }
            },
            {
                "histogram": {
                    "field": rng.choice(["stock", "sizes", "rating"]),
                    "interval": rng.choice([0.7, 2, 5]),
                    "offset": rng.choice([0, 0.5]),
                }
            },
            {
                "date_histogram": {
                    "field": "created",
                    "calendar_interval": rng.choice(["week", "month"]),
                    "time_zone": rng.choice(["UTC", "Europe/Berlin", "-09:30"]),
                }
            },
            {"filter": create_filter(rng, 1)},
            {"filters": {"filters": [create_filter(rng, 1) for _ in range(2)]}},
        ]
    )
    if rng.random() < 0.5:
        aggregation["aggs"] = {"child": create_aggregation(rng, depth + 1)}
    return aggregation


def create_sort_key(rng):
    order = rng.choice(["asc", "desc"])
    field = rng.choice(
        [*NUMBER_FIELDS, *KEYWORD_FIELDS, "price", "created", "sold", "_id", "location"]
    )
    if field == "location":
        return {"_geo_distance": {"location": create_point(rng), "order": order}}
    options = {"order": order}
    if field != "_id" and rng.random() < 0.3:
        options["missing"] = rng.choice(["_first", 3 if field in NUMBER_FIELDS else "_last"])
    if field in ("tags", "sizes") and rng.random() < 0.5:
        options["mode"] = rng.choice(["min", "max"])
    return {field: options}


def create_search(rng, queries):
    search = {
        "query": rng.choice(queries),
        "size": rng.choice([1, 10, 10, 24, 100]),
        "track_total_hits": rng.choice([True, False, False, 10_000]),
        "_source": rng.choice([False, ["price"], ["title"]]),
        "version": True,
    }
    if rng.random() < 0.5:
        search["sort"] = [create_sort_key(rng) for _ in range(rng.choice([1, 1, 2]))]
    if rng.random() < 0.3:
        search["aggs"] = {f"a{i}": create_aggregation(rng) for i in range(rng.randint(1, 2))}
    if rng.random() < 0.1:
        search["post_filter"] = create_filter(rng)
    if rng.random() < 0.1:
        search["collapse"] = {"field": rng.choice(["brand", "seller", "stock", "category"])}
    elif rng.random() < 0.1:
        search["from"] = rng.choice([10, 500, 5000])
    if rng.random() < 0.05:
        search["min_score"] = rng.choice([0.5, 1, 3])
    return search


def find_difference(actual, expected, path=""):
    if isinstance(actual, dict) and isinstance(expected, dict):
        pairs = [(key, actual.get(key), expected.get(key)) for key in {**actual, **expected}]
    elif isinstance(actual, list) and isinstance(expected, list):
        pairs = [(i, *pair) for i, pair in enumerate(itertools.zip_longest(actual, expected))]
    elif actual == expected or (
        isinstance(actual, float)
        and isinstance(expected, float)
        and math.isclose(actual, expected, rel_tol=1e-6, abs_tol=1e-9)
    ):
        return None
    else:
        return f"{path}: {str(actual)[:150]} instead of {str(expected)[:150]}"
    differences = (find_difference(left, right, f"{path}/{key}") for key, left, right in pairs)
    return next(filter(None, differences), None)


def create_lucene_query(query):
    """Returns a query with the same matches and scores, which runs on Lucene's scorers because the
    batch engine does not support min_score inside nested.
    """
    no_offers = {"function_score": {"query": {"term": {"offers.color": "none"}}, "min_score": 1}}
    return {
        "bool": {
            "must": query,
            "must_not": {"nested": {"path": "offers", "query": no_offers}},
        }
    }


class Comparison:
    def __init__(self, url):
        self.url, self.counts = url, collections.Counter()

    def open_point_in_time(self):
        send_request(self.url, "DELETE", "/_search/point_in_time/_all")
        path = "/listings/_search/point_in_time?keep_alive=10m"
        self.point_in_time = {"id": send_checked(self.url, "POST", path)["pit_id"]}

    def compare_search(self, search):
        """Returns (search, difference) or None. Also compares the next page of a sort."""
        overrides = {
            "query": create_lucene_query(search["query"]),
            "pit": self.point_in_time,
        }
        status, expected = send_request(
            self.url, "POST", "/_search", search | overrides, timeout=60
        )
        self.counts[status if status == 200 else expected["error"]["reason"][-60:]] += 1
        if status != 200:
            return (search, json.dumps(expected)[:300]) if status == 500 else None
        for _ in range(4):
            status, actual = send_request(
                self.url,
                "POST",
                "/listings/_search?request_cache=false",
                search,
                timeout=60,
            )
            for key in ("error", "hits", "aggregations") if status != 429 else ():
                if difference := find_difference(actual.get(key), expected.get(key), key):
                    return search, difference
        hits = expected["hits"]["hits"]
        if hits and "sort" in search and not {"collapse", "search_after"} & set(search):
            return self.compare_search({**search, "from": 0, "search_after": hits[-1]["sort"]})
        return None


def write_documents(url, rng, numbers, delete_share, has_offers):
    for batch in itertools.batched(numbers, 2000):
        lines = []
        for number in batch:
            target = {"_id": f"listing-{number}"}
            if rng.random() < delete_share:
                lines.append({"delete": target})
            else:
                lines += [{"index": target}, create_document(rng, has_offers)]
        send_checked(url, "POST", "/listings/_bulk?timeout=60s", encode_ndjson(lines))
    send_checked(url, "POST", "/listings/_refresh")


def main():
    parser = argparse.ArgumentParser()
    for name, default in {
        "seed": 1,
        "documents": 300_000,
        "seconds": 150,
        "memory": "2gb",
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_known_args()[0]
    rng, has_offers, failures = random.Random(options.seed), options.seed % 2 == 0, []
    with (
        Cluster(1, memory=options.memory, cores=4) as cluster,
        ThreadPoolExecutor(4) as executor,
    ):
        url = cluster.urls[0]
        definition = {
            "settings": {"number_of_replicas": 0},
            "mappings": {"properties": PROPERTIES},
        }
        send_checked(url, "PUT", "/listings", definition)
        write_documents(url, rng, range(options.documents), 0, has_offers)
        send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=2")
        comparison, searches, shard_count = Comparison(url), [], 1
        deadline = time.monotonic() + options.seconds
        for round_index in itertools.takewhile(
            lambda _: time.monotonic() < deadline, itertools.count(1)
        ):
            queries = [create_query(rng) for _ in range(100)]
            searches = rng.sample(searches, len(searches) // 3)
            searches += [create_search(rng, queries) for _ in range(200)]
            is_splitting = round_index >= 9 and round_index % 9 < 3
            if round_index % 9 == 0 and shard_count < 8:
                shard_count *= 2
                send_request(url, "POST", "/listings/_reshard", {"number_of_shards": shard_count})
                time.sleep(1)
            comparison.open_point_in_time()
            for search, difference in list(
                filter(None, executor.map(comparison.compare_search, searches))
            ):
                # A merge after the point in time changes the term statistics.
                comparison.open_point_in_time()
                repeated = comparison.compare_search(search)
                if (repeated and not is_splitting) or (
                    "sort" in search and "min_score" not in search
                ):
                    failures.append(difference)
                    print(
                        round_index,
                        repeated[1] if repeated else f"once: {difference}",
                        json.dumps(search),
                        flush=True,
                    )
            numbers = rng.sample(range(options.documents), rng.choice([3, 100, 500, 5000]))
            write_documents(url, rng, numbers, 0.3, has_offers)
        print(f"{round_index} rounds; statuses: {dict(comparison.counts)}")
    return f"{len(failures)} searches differ, such as in {failures[0]}" if failures else None


if __name__ == "__main__":
    run_reproduction(main)
