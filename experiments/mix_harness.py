"""Measures server CPU time per search for a mix on a `storefront` index, and compares responses."""

import argparse
import http.client
import json
import math
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random
from threading import Event
from typing import Any, TypeVar
from urllib.parse import quote, urlsplit

Json = dict[str, Any]
T = TypeVar("T")

DAY_MILLIS = 86_400_000
KILOMETERS_PER_DEGREE = 111.0
MGET_BATCH_SIZE = 500
EDIT_BATCH_SIZE = 100
REQUEST_TIMEOUT_SECONDS = 60
RELATIVE_TOLERANCE = 1e-4
POPULAR_LISTING_PROBABILITY = 0.4

BY_NEWEST: Json = {"created_at": "desc"}
BY_SALES: Json = {"shop.sales_count": "desc"}
BY_SKU: Json = {"shop.sku": "asc"}
IS_ACTIVE: Json = {"term": {"status": "active"}}
IS_IN_STOCK: Json = {"term": {"shop.in_stock": True}}


@dataclass(frozen=True)
class Sample:
    """Documents drawn uniformly from the index, each with `_id` and `_source`."""

    documents: list[Json]
    sources_by_category: dict[str, list[Json]]
    newest_day_millis: int


class Parameters:
    """Draws the parameters of one request from one listing and its category."""

    def __init__(self, sample: Sample, random: Random) -> None:
        self.sample = sample
        self.random = random
        document = self.draw_document()
        self.listing_id: str = document["_id"]
        self.listing: Json = document["_source"]

    def draw_boolean(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_weighted(self, weights_by_value: dict[T, int]) -> T:
        return self.random.choices(
            list(weights_by_value), list(weights_by_value.values())
        )[0]

    def draw_document(self) -> Json:
        """Draws from a mixture of a log-uniform (Zipf-like) and a uniform distribution."""
        documents = self.sample.documents
        if self.draw_boolean(POPULAR_LISTING_PROBABILITY):
            return documents[int(len(documents) ** self.random.random()) - 1]
        return self.random.choice(documents)

    def draw_text(self) -> str:
        """Returns one to four adjacent title words, mostly the brand and product words."""
        words = self.listing["title"].split()
        word_count = min(len(words), self.draw_weighted({1: 32, 2: 40, 3: 20, 4: 8}))
        start = min(len(words) - word_count, self.draw_weighted({0: 55, 1: 35, 2: 10}))
        return " ".join(words[start : start + word_count])

    def draw_misspelled_text(self) -> str:
        """Returns query text with one deletion or transposition in its longest word."""
        text = self.draw_text()
        word = max(text.split(), key=len)
        if len(word) < 4:
            return text
        index = self.random.randrange(1, len(word) - 1)
        replacement = word[index + 1] + (word[index] if self.draw_boolean(0.5) else "")
        return text.replace(word, word[:index] + replacement + word[index + 2 :], 1)

    def draw_partial_text(self) -> str:
        """Returns query text whose last word is truncated to two or more characters."""
        *words, last_word = self.draw_text().split()[
            : self.draw_weighted({1: 50, 2: 38, 3: 12})
        ]
        prefix_length = self.random.randint(2, max(2, len(last_word)))
        return " ".join([*words, last_word[:prefix_length]])

    def draw_page(self, page_size: int) -> Json:
        page_index = self.draw_weighted({0: 74, 1: 13, 2: 6, 3: 3, 4: 2, 7: 1, 14: 1})
        return {"from": page_index * page_size, "size": page_size}

    def draw_field_sort(self) -> Json:
        sorts = [BY_NEWEST, BY_SALES, {"price": "asc"}, {"price": "desc"}]
        return self.random.choices(sorts, [38, 28, 26, 8])[0]

    def draw_price_filter(self) -> Json:
        """Returns a range around the listing's price, in multiples of 500 cents."""
        price_steps = self.listing["price"] / 500
        bounds = {"lte": 500 * math.ceil(price_steps * self.random.uniform(1.1, 2.5))}
        if self.draw_boolean(0.5):
            bounds["gte"] = 500 * math.floor(
                price_steps * self.random.uniform(0.3, 0.9)
            )
        return {"range": {"price": bounds}}

    def draw_age_filter(self, weights_by_days: dict[int, int]) -> Json:
        """Counts days from the newest sampled listing, because generated dates are fixed."""
        age_millis = self.draw_weighted(weights_by_days) * DAY_MILLIS
        return {
            "range": {"created_at": {"gte": self.sample.newest_day_millis - age_millis}}
        }

    def draw_category_filter(self, department_probability: float) -> Json:
        department_id, category_id = self.listing["shop"]["category_path"]
        is_department = self.draw_boolean(department_probability)
        return {
            "term": {
                "shop.category_path": department_id if is_department else category_id
            }
        }

    def draw_origin(self) -> Json:
        return {
            axis: round(degrees + self.random.gauss(0, 0.02), 3)
            for axis, degrees in sorted(self.listing["location"].items())
        }

    def draw_facet_filter(self, field: str) -> Json:
        """Selects the listing's value of `field`, and up to two more from its category."""
        if field == "price":
            return self.draw_price_filter()
        other_sources = self.random.choices(
            self.sample.sources_by_category[self.listing["category"]],
            k=self.draw_weighted({0: 68, 1: 22, 2: 10}),
        )
        values = set()
        for source in [self.listing, *other_sources]:
            value: Any = source
            for key in field.split("."):
                value = value[key]
            values.add(self.random.choice(value) if isinstance(value, list) else value)
        return {"terms": {field: sorted(values)}}

    def draw_facet_filters(
        self, fields: Sequence[str], weights_by_count: dict[int, int]
    ) -> dict[str, Json]:
        selected_fields = self.random.sample(
            fields, self.draw_weighted(weights_by_count)
        )
        return {field: self.draw_facet_filter(field) for field in selected_fields}


def build_terms_aggregations(fields: Sequence[str], bucket_count: int) -> Json:
    return {
        field: {"terms": {"field": field, "size": bucket_count}} for field in fields
    }


@dataclass(frozen=True)
class RequestKind:
    name: str
    weight: int
    build_body: Callable[[Parameters], Json]


# HTTP client and document sampling


class RequestError(Exception):
    """A transport error, a status other than 200, or an incomplete response."""


@dataclass(frozen=True)
class Target:
    url: str
    index_name: str
    disable_request_cache: bool


class IndexClient:
    """One persistent HTTP connection for requests to one index."""

    def __init__(self, target: Target) -> None:
        self.target = target
        self.connection = http.client.HTTPConnection(
            urlsplit(target.url).netloc, timeout=REQUEST_TIMEOUT_SECONDS
        )

    def close(self) -> None:
        self.connection.close()

    def post_json(self, endpoint: str, body: Json) -> Json:
        return self.post_text(endpoint, json.dumps(body))

    def post_text(self, endpoint: str, body: str) -> Json:
        path = f"/{quote(self.target.index_name, safe='')}/{endpoint}"
        headers = {"Content-Type": "application/json"}
        try:
            self.connection.request("POST", path, body.encode(), headers)
            response = self.connection.getresponse()
            content = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            raise RequestError(
                f"POST {self.target.url}{path} failed: {error!r}"
            ) from error
        if response.status != 200:
            raise RequestError(
                f"POST {self.target.url}{path} returned {response.status}: {content[:400]}"
            )
        result: Json = json.loads(content)
        return result

    def run_search(self, body: Json) -> Json:
        query_string = (
            "?request_cache=false" if self.target.disable_request_cache else ""
        )
        response = self.post_json(f"_search{query_string}", body)
        if response["timed_out"] or response["_shards"]["failed"]:
            raise RequestError(
                f"{self.target.url} returned partial results: "
                f"timed_out={response['timed_out']}, _shards={response['_shards']}"
            )
        return response


def fetch_sample(target: Target, sample_size: int, seed: int) -> Sample:
    """Fetches up to `sample_size` random listings by their ids, `L0` to `L{count - 1}`."""
    documents: list[Json] = []
    with closing(IndexClient(target)) as client:
        document_count = client.post_json("_count", {})["count"]
        numbers = Random(seed).sample(
            range(document_count), min(sample_size, document_count)
        )
        for start in range(0, len(numbers), MGET_BATCH_SIZE):
            ids = [f"L{number}" for number in numbers[start : start + MGET_BATCH_SIZE]]
            response = client.post_json("_mget", {"ids": ids})
            documents.extend(
                document for document in response["docs"] if document.get("found")
            )
    if not documents or "shop" not in documents[0]["_source"]:
        raise RequestError(f"index {target.index_name} contains no storefront listings")
    print(
        f"Sampled {len(documents)} of {document_count} listings from {target.url}.",
        flush=True,
    )
    sources_by_category: dict[str, list[Json]] = {}
    for document in documents:
        source = document["_source"]
        sources_by_category.setdefault(source["category"], []).append(source)
    newest_millis = max(document["_source"]["created_at"] for document in documents)
    return Sample(
        documents, sources_by_category, newest_millis // DAY_MILLIS * DAY_MILLIS
    )


# Background edits


def send_edits(
    target: Target, sample: Sample, edit_rate: int, seed: int, stop: Event
) -> float:
    """Sends `edit_rate` price updates per second until `stop` is set. Returns the actual rate."""
    parameters = Parameters(sample, Random(f"{seed}/edits"))
    start_time, edit_count = time.monotonic(), 0
    with closing(IndexClient(target)) as client:
        while not stop.wait(start_time + edit_count / edit_rate - time.monotonic()):
            lines: list[Json] = []
            for _ in range(EDIT_BATCH_SIZE):
                document = parameters.draw_document()
                price = round(
                    document["_source"]["price"] * parameters.random.uniform(0.7, 1.3)
                )
                lines += [
                    {"update": {"_id": document["_id"]}},
                    {"doc": {"price": price}},
                ]
            response = client.post_text(
                "_bulk", "".join(f"{json.dumps(line)}\n" for line in lines)
            )
            for item in response["items"]:
                # A sampled listing can expire during the run, which gives status 404.
                if item["update"]["status"] not in (200, 404):
                    raise RequestError(f"an update on {target.url} failed: {item}")
            edit_count += EDIT_BATCH_SIZE
    return edit_count / (time.monotonic() - start_time)


@contextmanager
def run_edits(
    target: Target, sample: Sample, edit_rate: int, seed: int
) -> Iterator[None]:
    """Sends `edit_rate` edits per second from a background thread while the context is open."""
    if edit_rate == 0:
        yield
        return
    stop = Event()
    with ThreadPoolExecutor(1) as executor:
        actual_rate = executor.submit(send_edits, target, sample, edit_rate, seed, stop)
        try:
            yield
        finally:
            stop.set()
    print(f"Edits per second: {actual_rate.result():.0f}")


# CPU measurement


@dataclass
class SearchCounts:
    success_count: int = 0
    failure_count: int = 0
    returned_hit_count: int = 0
    total_hit_count: int = 0
    first_error: str = ""

    def record_response(self, response: Json) -> None:
        self.success_count += 1
        self.returned_hit_count += len(response["hits"]["hits"])
        self.total_hit_count += response["hits"].get("total", {}).get("value", 0)

    def record_failure(self, error: RequestError) -> None:
        self.failure_count += 1
        self.first_error = self.first_error or str(error)

    def add_counts(self, other: "SearchCounts") -> None:
        self.success_count += other.success_count
        self.failure_count += other.failure_count
        self.returned_hit_count += other.returned_hit_count
        self.total_hit_count += other.total_hit_count
        self.first_error = self.first_error or other.first_error

    def compute_mean(self, total: float) -> float:
        """Returns `total` per successful search, or NaN if none succeeded."""
        return total / self.success_count if self.success_count else math.nan


COUNT_COLUMNS = ["searches", "failures", "mean_hits", "mean_total"]


def print_row(name: str, cells: Sequence[str | int | float]) -> None:
    columns = [
        f"{cell:13.1f}" if isinstance(cell, float) else f"{cell:>13}" for cell in cells
    ]
    print(f"{name:18}{''.join(columns)}", flush=True)


def print_counts(
    name: str, counts: SearchCounts, extra_cells: Sequence[int | float]
) -> None:
    mean_hits = counts.compute_mean(counts.returned_hit_count)
    mean_total = counts.compute_mean(counts.total_hit_count)
    print_row(
        name,
        [
            counts.success_count,
            counts.failure_count,
            mean_hits,
            mean_total,
            *extra_cells,
        ],
    )
    if counts.first_error:
        print(f"{name}: {counts.first_error}", file=sys.stderr)


# Set once in each worker process, so that phases do not serialize the sample again.
worker_sample: Sample


def initialize_worker(sample: Sample) -> None:
    global worker_sample
    worker_sample = sample


def run_closed_loop(
    target: Target, kinds: list[RequestKind], seed: str, duration_seconds: float
) -> SearchCounts:
    random = Random(seed)
    weights = [kind.weight for kind in kinds]
    counts = SearchCounts()
    deadline = time.monotonic() + duration_seconds
    with closing(IndexClient(target)) as client:
        while time.monotonic() < deadline:
            body = random.choices(kinds, weights)[0].build_body(
                Parameters(worker_sample, random)
            )
            try:
                counts.record_response(client.run_search(body))
            except RequestError as error:
                counts.record_failure(error)
    return counts


def parse_cpu_ticks(stat: str) -> int:
    """Returns the sum of utime and stime, fields 14 and 15 of a `stat` file in /proc."""
    fields_after_name = stat.rpartition(")")[2].split()
    return int(fields_after_name[11]) + int(fields_after_name[12])


def read_cpu_seconds(pids: list[int]) -> float:
    """Returns the CPU time of `pids`, without that of their JIT compiler threads.

    The JVMs need -XX:-UseDynamicNumberOfCompilerThreads, or those threads exit while idle.
    """
    tick_count = 0
    for pid in pids:
        tick_count += parse_cpu_ticks(Path(f"/proc/{pid}/stat").read_text())
        for thread_directory in Path(f"/proc/{pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                stat = (thread_directory / "stat").read_text()
                tick_count -= parse_cpu_ticks(stat) if " CompilerThre)" in stat else 0
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_idle_cores(pids: list[int], duration_seconds: float) -> float:
    """Returns the CPU seconds per second that `pids` use while no search is sent."""
    start_cpu_seconds, start_time = read_cpu_seconds(pids), time.monotonic()
    time.sleep(duration_seconds)
    return (read_cpu_seconds(pids) - start_cpu_seconds) / (
        time.monotonic() - start_time
    )


def measure_server(
    mix: list[RequestKind], target: Target, sample: Sample, options: argparse.Namespace
) -> bool:
    """Prints one row for each phase. Returns whether every search succeeded."""
    with ProcessPoolExecutor(
        options.concurrency, initializer=initialize_worker, initargs=(sample,)
    ) as pool:

        def run_phase(
            name: str, kinds: list[RequestKind], duration_seconds: float
        ) -> SearchCounts:
            seeds = [
                f"{options.seed}/{name}/{index}" for index in range(options.concurrency)
            ]
            futures = [
                pool.submit(run_closed_loop, target, kinds, seed, duration_seconds)
                for seed in seeds
            ]
            counts = SearchCounts()
            for future in futures:
                counts.add_counts(future.result())
            return counts

        print_row("phase", [*COUNT_COLUMNS, "searches/s", "gross_cpu_us", "net_cpu_us"])
        counts = run_phase("warmup", mix, options.warmup_seconds)
        print_counts("warmup", counts, [])
        failure_count = counts.failure_count
        idle_cores = measure_idle_cores(options.pids, options.idle_seconds)

        phases = [("mix", mix, options.mix_seconds)]
        if options.kind_seconds > 0:
            phases += [(kind.name, [kind], options.kind_seconds) for kind in mix]
        for name, kinds, duration_seconds in phases:
            start_cpu_seconds, start_time = (
                read_cpu_seconds(options.pids),
                time.monotonic(),
            )
            counts = run_phase(name, kinds, duration_seconds)
            cpu_seconds = read_cpu_seconds(options.pids) - start_cpu_seconds
            elapsed_seconds = time.monotonic() - start_time
            search_rate = counts.success_count / elapsed_seconds
            gross_micros = counts.compute_mean(1e6 * cpu_seconds)
            net_micros = counts.compute_mean(
                1e6 * (cpu_seconds - idle_cores * elapsed_seconds)
            )
            print_counts(name, counts, [search_rate, gross_micros, net_micros])
            failure_count += counts.failure_count

    final_idle_cores = measure_idle_cores(options.pids, options.idle_seconds)
    print(
        f"Idle baseline: {idle_cores:.3f} cores (subtracted); {final_idle_cores:.3f} at the end."
    )
    return failure_count == 0


# Response comparison

COMPARED_PARTS = ["total", "aggregations", "sort_values", "scores"]
IGNORED_KEYS = {"doc_count_error_upper_bound", "meta", "_index"}


def require_exact_buckets(parent: Json) -> None:
    """Raises `shard_size` in all aggregations, because OpenSearch truncates each shard's terms."""
    for aggregation in parent.get("aggs", {}).values():
        if "terms" in aggregation:
            aggregation["terms"]["shard_size"] = 50_000
        require_exact_buckets(aggregation)


def extract_compared_parts(response: Json, sort: list[Any]) -> Json:
    hits = response["hits"]["hits"]
    return {
        "total": response["hits"].get("total"),
        "aggregations": response.get("aggregations"),
        "sort_values": [
            [
                value
                for index, value in enumerate(hit.get("sort", []))
                if sort[index] != "_score"
            ]
            for hit in hits
        ],
        "scores": [hit["_score"] for hit in hits],
    }


def find_difference(first: Any, second: Any, path: str) -> str | None:
    """Describes the first difference between two JSON values, or returns None."""
    if isinstance(first, dict) and isinstance(second, dict):
        keys = sorted((first.keys() | second.keys()) - IGNORED_KEYS)
        children = [(first.get(key), second.get(key), f"{path}.{key}") for key in keys]
    elif isinstance(first, list) and isinstance(second, list):
        if len(first) != len(second):
            return f"{path}: length {len(first)} != {len(second)}"
        children = [
            (value, second[index], f"{path}[{index}]")
            for index, value in enumerate(first)
        ]
    else:
        is_equal = first == second
        if isinstance(first, float) and isinstance(second, float):
            is_equal = math.isclose(first, second, rel_tol=RELATIVE_TOLERANCE)
        return None if is_equal else f"{path}: {first!r} != {second!r}"
    return next(filter(None, (find_difference(*child) for child in children)), None)


def compare_servers(
    mix: list[RequestKind],
    target: Target,
    other_target: Target,
    sample: Sample,
    options: argparse.Namespace,
) -> bool:
    """Prints difference counts by kind. Returns whether nothing failed and only scores differed."""
    is_equivalent = True
    print_row("kind", [*COUNT_COLUMNS, *COMPARED_PARTS])
    with (
        closing(IndexClient(target)) as client,
        closing(IndexClient(other_target)) as other_client,
    ):
        for kind in mix:
            random = Random(f"{options.seed}/compare/{kind.name}")
            counts = SearchCounts()
            difference_counts: Counter[str] = Counter()
            for _ in range(options.requests_per_kind):
                body = kind.build_body(Parameters(sample, random))
                require_exact_buckets(body)
                try:
                    responses = [client.run_search(body), other_client.run_search(body)]
                except RequestError as error:
                    counts.record_failure(error)
                    continue
                counts.record_response(responses[0])
                parts, other_parts = (
                    extract_compared_parts(response, body.get("sort", []))
                    for response in responses
                )
                for part in COMPARED_PARTS:
                    if difference := find_difference(
                        parts[part], other_parts[part], part
                    ):
                        difference_counts[part] += 1
                        print(
                            f"{kind.name}: {difference} for {json.dumps(body)}",
                            file=sys.stderr,
                        )
            print_counts(
                kind.name, counts, [difference_counts[part] for part in COMPARED_PARTS]
            )
            if counts.failure_count or difference_counts.keys() - {"scores"}:
                is_equivalent = False
    return is_equivalent


def record_requests(
    mix: list[RequestKind], sample: Sample, options: argparse.Namespace
) -> None:
    """Writes one file of request bodies for each kind, for ReplayRequests.java."""
    for kind in mix:
        random = Random(f"{options.seed}/record/{kind.name}")
        with (options.output_directory / kind.name).open("w") as output:
            for _ in range(options.requests_per_kind):
                print(
                    json.dumps(kind.build_body(Parameters(sample, random))), file=output
                )


# Command line


def parse_url(text: str) -> str:
    url = urlsplit(text)
    if url.scheme != "http" or not url.hostname or url.path.strip("/"):
        raise argparse.ArgumentTypeError(f"expected http://HOST:PORT, got {text!r}")
    return text.rstrip("/")


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_pids(text: str) -> list[int]:
    pids = [parse_positive_integer(part) for part in text.split(",")]
    for pid in pids:
        if not Path(f"/proc/{pid}/stat").exists():
            raise argparse.ArgumentTypeError(f"no process has PID {pid}")
    return pids


def parse_options() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--url", type=parse_url, required=True)
    common.add_argument("--index", required=True)
    common.add_argument("--seed", type=int, default=1)
    common.add_argument("--sample-size", type=parse_positive_integer, default=50_000)
    common.add_argument(
        "--no-request-cache", action="store_true", help="send request_cache=false"
    )

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    measure = commands.add_parser(
        "measure", parents=[common], help="measure CPU time per search"
    )
    measure.add_argument(
        "--pid",
        dest="pids",
        type=parse_pids,
        required=True,
        help="comma-separated server PIDs",
    )
    measure.add_argument("--concurrency", type=parse_positive_integer, default=16)
    measure.add_argument("--warmup-seconds", type=parse_positive_integer, default=60)
    measure.add_argument("--idle-seconds", type=parse_positive_integer, default=15)
    measure.add_argument("--mix-seconds", type=parse_positive_integer, default=60)
    measure.add_argument(
        "--edit-rate", type=int, default=0, help="price updates per second"
    )
    measure.add_argument(
        "--kind-seconds", type=int, default=5, help="0 skips the per-kind phases"
    )

    compare = commands.add_parser(
        "compare", parents=[common], help="compare two servers' responses"
    )
    compare.add_argument("--other-url", type=parse_url, required=True)
    compare.add_argument("--other-index", help="default: the value of --index")
    compare.add_argument("--requests-per-kind", type=parse_positive_integer, default=50)

    record = commands.add_parser(
        "record", parents=[common], help="write request bodies to files"
    )
    record.add_argument("--output-directory", type=Path, required=True)
    record.add_argument(
        "--requests-per-kind", type=parse_positive_integer, default=4000
    )
    return parser.parse_args()


def run_command(mix: list[RequestKind]) -> int:
    options = parse_options()
    target = Target(options.url, options.index, options.no_request_cache)
    try:
        sample = fetch_sample(target, options.sample_size, options.seed)
    except RequestError as error:
        print(f"Sampling failed: {error}", file=sys.stderr)
        return 1
    if options.command == "record":
        record_requests(mix, sample, options)
        return 0
    if options.command == "measure":
        with run_edits(target, sample, options.edit_rate, options.seed):
            return 0 if measure_server(mix, target, sample, options) else 1
    other_index = options.other_index or options.index
    other_target = Target(options.other_url, other_index, options.no_request_cache)
    return 0 if compare_servers(mix, target, other_target, sample, options) else 1
