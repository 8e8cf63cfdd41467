"""Load generator and recorder. Every record has a type, and monotonic start and end times."""

import itertools
import random
import subprocess
import threading
import time
import traceback

from history_sink_proxy import start_sink_proxy
from history_support import (
    ALL_ORIGINS,
    NO_RESPONSE,
    NOT_SENT,
    encode_ndjson,
    get_error_type,
    try_request,
)

from cluster import send_checked

MAIN, ALIAS = "main", "current"
ALIAS_INDICES = ["side-0", "side-1", "side-2"]
INDICES = [MAIN, *ALIAS_INDICES]
GROUP_COUNT, SKEWED_ID_COUNT, STATIC_ID_COUNT = 16, 1200, 400
MAPPINGS = {
    "properties": {
        "id": {"type": "keyword"},
        "token": {"type": "keyword"},
        "group": {"type": "integer"},
        "price": {"type": "long"},
        "expires": {"type": "date"},
        "text": {"type": "text"},
        "parts": {"type": "object", "dynamic": False},
    }
}
get_time = time.monotonic


def get_group(document_id):
    return int(document_id[1:]) % GROUP_COUNT


def is_conclusive(status):
    return 200 <= status < 500 and status not in (408, 429)


def convert_hits(response):
    return [
        (hit["_index"], hit["_id"], hit.get("_seq_no"), hit.get("_version"), hit["_source"])
        for hit in response["hits"]["hits"]
    ]


class Load:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.records = cluster, options, []
        self.stopping, self.finishing = threading.Event(), threading.Event()
        self.counter, self.task_started = itertools.count(), threading.Event()
        self.known_sequences, self.known_versions, self.uncertain_consumers = {}, {}, set()
        self.threads, self.reference_threads, self.retry_candidates = [], [], []
        self.deadline = get_time() + options.seconds + 400
        self.sink_urls = [cluster.queue["url"]]
        if options.faults:
            self.sink_urls.append(
                start_sink_proxy(
                    cluster.queue["url"], lambda kind: self.record("sink_fault", kind=kind)
                )
            )

    def record(self, record_type, **fields):
        fields["type"] = record_type
        self.records.append(fields)
        return fields

    def call(self, rng, method, path, body=None, headers=None, timeout=None):
        node = rng.randrange(len(self.cluster.urls))
        start = get_time()
        status, response = try_request(
            self.cluster.urls[node],
            method,
            path,
            body,
            headers,
            timeout or rng.choice([0.5, 1, 1, 2, 8]),
        )
        result = {"node": node, "start": start, "end": get_time(), "status": status}
        if status >= 400 and get_error_type(response):
            result.update(error=get_error_type(response), reason=response["error"].get("reason"))
            if status == 500 and result["error"] != "outcome_unknown_exception":
                self.record("internal_error", path=path, **result)
        if status == NOT_SENT:
            time.sleep(0.03)
        return result, response

    def call_until_acknowledged(self, rng, method, path, body=None):
        """Repeats the request until its response is conclusive. start is the first attempt's."""
        start = get_time()
        while get_time() < self.deadline:
            result, response = self.call(rng, method, path, body, timeout=6)
            if is_conclusive(result["status"]) and response.get("acknowledged") is not False:
                return {**result, "start": start}, response
            if result["status"] in (NO_RESPONSE, 504) and path.startswith("/_feed/"):
                self.uncertain_consumers.add(path.split("?")[0].split("/")[2])
            time.sleep(0.1)
        raise TimeoutError(f"{method} {path}: no conclusive response before the deadline")

    def start_thread(self, threads, function, *arguments):
        rng = random.Random(f"{self.options.seed}/{function.__name__}/{len(threads)}")

        def run():
            try:
                function(rng, *arguments)
            except Exception:
                self.record("thread_error", text=traceback.format_exc())

        threads.append(threading.Thread(target=run, daemon=True, name=function.__name__))
        threads[-1].start()

    def start(self):
        url, rng = self.cluster.urls[0], random.Random(self.options.seed)
        for index in INDICES:
            settings = {
                "number_of_shards": self.options.shards if index == MAIN else 1,
                "expiry.field": "expires",
                "expiry.interval": "1s",
                **self.options.settings,
            }
            send_checked(url, "PUT", f"/{index}", {"settings": settings, "mappings": MAPPINGS})
            send_checked(
                url,
                "PUT",
                f"/_feed/reference-{index}",
                {"index": index, "origins": ALL_ORIGINS, "include_before": True},
            )
            self.start_thread(self.reference_threads, self.read_reference, index)
        send_checked(url, "PUT", f"/{ALIAS_INDICES[0]}/_alias/{ALIAS}")
        self.record("alias", index=ALIAS_INDICES[0], start=0, end=0)
        self.cluster.wait_for_green()
        ids = [f"s{number}" for number in range(STATIC_ID_COUNT)] + [
            f"d{number}" for number in range(SKEWED_ID_COUNT)
        ]
        self.send_with_retries(
            rng,
            self.create_request(
                MAIN, [self.create_item(rng, each, "index") for each in ids], "header"
            ),
        )
        workers = (
            [self.run_writer] * self.options.writers
            + [self.run_getter] * 3
            + [self.run_searcher] * 3
            + [
                self.run_pager,
                self.run_refresher,
                self.run_housekeeping,
                self.run_alias_mover,
                self.run_late_retries,
                self.run_long_point_in_time,
                self.run_index_recreation,
                self.run_health_probe,
            ]
            + [self.run_backup] * self.options.backups
        )
        for worker in workers:
            self.start_thread(self.threads, worker)
        for number in range(self.options.consumers):
            self.start_thread(self.threads, self.run_consumers, f"c{number}", number < 2)

    # Writes

    def create_item(self, rng, document_id, operation=None):
        token = f"t{next(self.counter)}"
        is_preload = operation is not None
        operation = (
            operation
            or rng.choices(["index", "update", "upsert", "create", "delete"], [30, 25, 15, 12, 12])[
                0
            ]
        )
        item = {"token": token, "id": document_id, "parameters": {}, "attempts": []}
        if document_id is None:
            operation = "index"
        elif document_id[0] == "x":
            operation = rng.choice(["index", "index", "delete"])
            item["parameters"] = {
                "version": max(0, self.known_versions.get(document_id, 0) + rng.randint(-2, 3)),
                "version_type": rng.choice(["external", "external_gte"]),
            }
        elif not is_preload and operation in ("index", "update", "delete") and rng.random() < 0.25:
            item["parameters"] = {
                "if_seq_no": self.known_sequences.get(document_id, 0),
                "if_primary_term": 1,
            }
        source = {
            "token": token,
            "price": rng.randrange(100),
            "parts": {f"p{rng.randrange(4)}": token},
        }
        if operation != "update":
            source.update(
                id=document_id or token,
                group=get_group(document_id) if document_id else GROUP_COUNT,
                text="lamp " * rng.randrange(self.options.words + 1),
            )
        if not is_preload and rng.random() < self.options.large_document_share:
            source["parts"]["padding"] = "x" * rng.choice([20_000, 70_000, 300_000])
        if document_id is None or (not is_preload and rng.random() < 0.15):
            source["expires"] = int(time.time() * 1000) + rng.choice(
                [-1000, 500, 2000] + [10**9] * bool(document_id)
            )
        if not is_preload and rng.random() < 0.002:
            source[f"dynamic{rng.randrange(200)}"] = 1
        if not is_preload and operation != "delete" and rng.random() < 0.01:
            source["price"] = "invalid"
        return {**item, "operation": operation, "source": None if operation == "delete" else source}

    def create_request(self, target, items, key_mode, is_bulk=True, refresh=None):
        request_id = f"r{next(self.counter)}"
        for item in items:
            item.update(
                type="write",
                target=target,
                request=request_id,
                key={"header": request_id, "item": item["token"], "none": None}[key_mode],
            )
            self.records.append(item)
        return {
            "target": target,
            "items": items,
            "key_mode": key_mode,
            "is_bulk": is_bulk,
            "refresh": refresh,
            "id": request_id,
        }

    def send_attempt(self, rng, request, items, timeout=None):
        def create_body(item):
            if item["operation"] in ("update", "upsert"):
                return {
                    "doc": item["source"],
                    "doc_as_upsert": item["operation"] == "upsert",
                    "_source": item["token"][-1] < "3",
                }
            return item["source"]

        headers = {"Idempotency-Key": request["id"]} if request["key_mode"] == "header" else None
        query = "timeout=" + (
            rng.choice(["3ms", "30ms", "300ms", "1s", "1s", "1s", "3s"]) if not timeout else "10s"
        )
        query += f"&refresh={request['refresh']}" if request["refresh"] else ""
        if request["is_bulk"]:
            lines = []
            if headers and len(items) < len(request["items"]):
                request["has_partial_resend"] = True
            for item in items:
                action = {**item["parameters"], **({"_id": item["id"]} if item["id"] else {})}
                if request["key_mode"] == "item":
                    action["idempotency_key"] = item["key"]
                lines.append({item["operation"].replace("upsert", "update"): action})
                lines += [create_body(item)] if item["source"] else []
            result, response = self.call(
                rng,
                "POST",
                f"/{request['target']}/_bulk?{query}",
                encode_ndjson(lines),
                headers,
                timeout,
            )
            bodies = (
                [next(iter(each.values())) for each in response["items"]]
                if result["status"] == 200
                else [response] * len(items)
            )
        else:
            item = items[0]
            method, endpoint = {
                "index": ("POST", "_doc"),
                "create": ("PUT", "_create"),
                "delete": ("DELETE", "_doc"),
            }.get(item["operation"], ("POST", "_update"))
            query += "".join(f"&{name}={value}" for name, value in item["parameters"].items())
            path = f"/{request['target']}/{endpoint}" + (f"/{item['id']}" if item["id"] else "")
            result, response = self.call(
                rng, method, f"{path}?{query}", create_body(item), headers, timeout
            )
            bodies = [response]
        for item, body in zip(items, bodies, strict=True):
            if request.get("has_partial_resend") and body.get("status") == 422:
                # W8: the carried result is checked like that of any other attempt.
                body = body["error"].get("earlier_result", body)
            is_refreshed = bool(request["refresh"]) and not body.pop("refresh_timed_out", False)
            body.pop("forced_refresh", None)
            item["attempts"].append(
                {
                    **result,
                    "status": body.get("status", result["status"]),
                    "body": body,
                    "refreshed": is_refreshed,
                }
            )
            if "_event_id" in body and request["target"] == MAIN:
                self.known_sequences[item["id"]], self.known_versions[item["id"]] = (
                    body["_seq_no"],
                    body["_version"],
                )

    def send_with_retries(self, rng, request):
        items = request["items"]
        while items and get_time() < self.deadline:
            self.send_attempt(rng, request, items, 20 if len(items) > 100 else None)
            if request["key_mode"] == "none":
                return
            failed_ids = {
                item["id"] for item in items if not is_conclusive(item["attempts"][-1]["status"])
            }
            items = [item for item in items if item["id"] in failed_ids]
            if items and len(request["items"]) <= 100 and rng.random() < 0.15:
                self.retry_candidates.append(request)
                return
        if rng.random() < 0.05 and len(request["items"]) <= 100:
            self.retry_candidates.append(request)

    def choose_id(self, rng, target=MAIN):
        if target == ALIAS:
            return f"d{int(40 ** rng.random()) - 1}"
        return (
            f"x{int(30 ** rng.random()) - 1}"
            if rng.random() < 0.1
            else f"d{int(SKEWED_ID_COUNT ** rng.random()) - 1}"
        )

    def run_writer(self, rng):
        while not self.stopping.wait(self.options.delay):
            target = ALIAS if rng.random() < 0.25 else MAIN
            is_bulk = rng.random() < 0.3
            items = [
                self.create_item(rng, None if rng.random() < 0.02 else self.choose_id(rng, target))
                for _ in range(rng.randint(1, 16) if is_bulk else 1)
            ]
            if is_bulk and target == MAIN and rng.random() < self.options.large_bulk_share:
                items += [
                    self.create_item(rng, f"d{rng.randrange(SKEWED_ID_COUNT)}") for _ in range(700)
                ]
            key_mode = rng.choice(["header", "header", "none", "item" if is_bulk else "header"])
            refresh = rng.choices(
                [None, "true", "wait_for"],
                [100, self.options.refresh_weight, self.options.refresh_weight / 5],
            )[0]
            self.send_with_retries(
                rng, self.create_request(target, items, key_mode, is_bulk, refresh)
            )
            if refresh and items[0]["id"]:
                for _ in range(3):
                    self.send_search(rng, target, get_group(items[0]["id"]))

    def run_late_retries(self, rng):
        while not self.stopping.wait(0.05):
            if self.retry_candidates:
                request = rng.choice(self.retry_candidates[-rng.choice([5, 100, 100000]) :])
                self.send_attempt(rng, request, request["items"])

    # Reads

    def send_get(self, rng, target, ids, timeout=None):
        if len(ids) == 1:
            result, response = self.call(rng, "GET", f"/{target}/_doc/{ids[0]}", timeout=timeout)
            documents = [response]
        else:
            result, response = self.call(
                rng, "POST", f"/{target}/_mget", {"ids": ids}, timeout=timeout
            )
            documents = response.get("docs", [])
        answers = [
            (
                each["_index"],
                each["_id"],
                each.get("_seq_no"),
                each.get("_version"),
                each.get("_source"),
            )
            for each in documents
            if "found" in each
        ]
        self.record("get", target=target, documents=answers, **result)
        return len(answers) == len(ids)

    def run_getter(self, rng):
        while not self.stopping.wait(self.options.delay):
            target = ALIAS if rng.random() < 0.2 else MAIN
            self.send_get(
                rng, target, [self.choose_id(rng, target) for _ in range(rng.choice([1, 1, 8]))]
            )

    def send_search(self, rng, target, group, timeout=None, kind=None):
        minimum_price = 0 if kind else rng.choice([0, 0, 50])
        kind = kind or rng.choice(["hits", "aggregation", "aggregation", "count"])
        body = {
            "query": {
                "bool": {
                    "filter": [
                        {"term": {"group": group}},
                        {"range": {"price": {"gte": minimum_price}}},
                    ]
                }
            }
        }
        if kind != "count":
            body.update(
                size=500 if kind == "hits" else 0,
                version=True,
                seq_no_primary_term=True,
                track_total_hits=True,
                aggs={
                    "tokens": {"terms": {"field": "token", "size": 1000}},
                    "sum": {"sum": {"field": "price"}},
                    "distinct": {"cardinality": {"field": "id"}},
                },
            )
        if kind == "hits":
            body["sort"] = ["price", "id"]
        result, response = self.call(
            rng,
            "POST",
            f"/{target}/{'_count' if kind == 'count' else '_search'}",
            body,
            timeout=timeout,
        )
        if result["status"] == 200 and kind == "count":
            result["total"] = response["count"]
        elif result["status"] == 200:
            aggregations = response["aggregations"]
            result.update(
                total=response["hits"]["total"]["value"],
                hits=convert_hits(response),
                sum=aggregations["sum"]["value"],
                tokens={
                    bucket["key"]: bucket["doc_count"]
                    for bucket in aggregations["tokens"]["buckets"]
                },
                distinct=aggregations["distinct"]["value"],
            )
        self.record(
            "search", target=target, kind=kind, group=group, minimum_price=minimum_price, **result
        )
        return result["status"] == 200

    def run_searcher(self, rng):
        while not self.stopping.wait(self.options.delay * 3):
            self.send_search(
                rng,
                ALIAS if rng.random() < 0.2 else MAIN,
                int((GROUP_COUNT + 1) ** rng.random()) - 1,
            )

    def run_refresher(self, rng):
        while self.options.refresh_weight and not self.stopping.wait(rng.uniform(0.2, 3)):
            result, response = self.call(rng, "POST", f"/{MAIN}/_refresh", timeout=12)
            if result["status"] == 200:
                self.record("refresh", index=MAIN, **result)
                for group in range(4):
                    self.send_search(rng, MAIN, group)

    def fetch_page(self, rng, path, body, opening, has_first_scroll_id=False):
        is_resent = False
        for _ in range(25):
            result, response = self.call(rng, "POST", path, body, timeout=3)
            if is_conclusive(result["status"]):
                break
            is_resent |= result["status"] != NOT_SENT
            time.sleep(0.2)
        if result["status"] != 200:
            self.record(
                "page_error",
                path=path,
                opening=opening,
                resent_first_scroll_id=has_first_scroll_id and is_resent,
                **result,
            )
        time.sleep(rng.choice([0, 0.1, 0.6]))
        return response if result["status"] == 200 else None

    def read_point_in_time(self, rng, search, pause_seconds=0):
        result, response = self.call(rng, "POST", f"/{MAIN}/_search/point_in_time?keep_alive=10m")
        if result["status"] != 200:
            return
        pit_id, passes = response["pit_id"], []
        for sort in (["price", "_doc"], [{"token": "desc"}, "_id"]):
            self.stopping.wait(pause_seconds)
            hits, body = [], {**search, "pit": {"id": pit_id}, "sort": sort}
            while (page := self.fetch_page(rng, "/_search", body, result)) and page["hits"]["hits"]:
                hits += convert_hits(page)
                body["search_after"] = page["hits"]["hits"][-1]["sort"]
            if not page:
                break
            passes.append(hits)
            total = page["hits"]["total"]["value"]
        if passes:
            self.record(
                "scan", kind="pit", passes=passes, total=total, retry_mismatch=False, **result
            )
        self.call(rng, "DELETE", "/_search/point_in_time", {"pit_id": [pit_id]})

    def read_scroll(self, rng, search):
        result, page = self.call(
            rng,
            "POST",
            f"/{MAIN}/_search?scroll=5m",
            {**search, **rng.choice([{}, {"sort": ["price"]}, {"sort": ["_doc"]}])},
        )
        if result["status"] != 200:
            return
        hits, total, retry_mismatch = [], page["hits"]["total"]["value"], False
        for page_number in itertools.count(2):
            if not page or not page["hits"]["hits"]:
                break
            hits += convert_hits(page)
            body = {"scroll_id": page["_scroll_id"], "scroll": "1m"}
            page = self.fetch_page(rng, "/_search/scroll", body, result, page_number == 2)
            if (
                page
                and page_number > 2
                and rng.random() < 0.3
                and (retried := self.fetch_page(rng, "/_search/scroll", body, result))
            ):
                retry_mismatch |= convert_hits(retried) != convert_hits(page)
        if page:
            self.record(
                "scan",
                kind="scroll",
                passes=[hits],
                total=total,
                retry_mismatch=retry_mismatch,
                **result,
            )
            self.call(rng, "DELETE", "/_search/scroll", {"scroll_id": [page["_scroll_id"]]})

    def run_pager(self, rng):
        while not self.stopping.wait(0.5):
            search = {
                "size": rng.choice([170, 300]),
                "version": True,
                "seq_no_primary_term": True,
                "track_total_hits": True,
            }
            rng.choice([self.read_point_in_time, self.read_scroll])(rng, search)

    def run_long_point_in_time(self, rng):
        while not self.stopping.wait(0.5):
            self.read_point_in_time(
                rng,
                {
                    "size": 900,
                    "version": True,
                    "seq_no_primary_term": True,
                    "track_total_hits": True,
                },
                20,
            )

    # Administration

    def run_health_probe(self, rng):
        while not self.stopping.wait(0.5):
            result, response = self.call(rng, "GET", "/_cluster/health", timeout=10)
            self.record(
                "health", health=response.get("status"), problems=response.get("problems"), **result
            )

    def run_index_recreation(self, rng):
        """Creates, writes and deletes indices. After an acknowledged deletion, no node may serve
        the index or its consumer.
        """
        while not self.stopping.wait(rng.uniform(3, 10)):
            name = f"temporary-{next(self.counter)}"
            self.call_until_acknowledged(rng, "PUT", f"/{name}?timeout=3s")
            self.call_until_acknowledged(rng, "PUT", f"/_feed/{name}?timeout=3s", {"index": name})
            self.record(
                "fenced_read",
                expected=409,
                promise="F15",
                **self.call(rng, "DELETE", f"/{name}?timeout=3s", timeout=30)[0],
            )
            self.call_until_acknowledged(rng, "POST", f"/{name}/_search")
            self.call_until_acknowledged(rng, "DELETE", f"/_feed/{name}?timeout=3s")
            self.call_until_acknowledged(rng, "DELETE", f"/{name}?timeout=3s")
            for path in (
                f"/{name}/_search",
                f"/{name}/_count",
                f"/{name}/_mapping",
                f"/_feed/{name}",
            ):
                self.record(
                    "fenced_read", expected=404, path=path, **self.call(rng, "GET", path)[0]
                )

    def run_backup(self, rng):
        if not self.stopping.wait(rng.uniform(0.1, 0.7) * self.options.seconds):
            directory, start = self.cluster.directory / f"backup-{next(self.counter)}", get_time()
            process = self.run_command("backup", directory)
            self.record(
                "backup",
                directory=directory,
                start=start,
                end=get_time(),
                exit_code=process.returncode,
                output=process.stderr[-500:],
            )

    def run_command(self, command, directory, *arguments):
        return subprocess.run(
            [
                "bin/cedarline",
                command,
                str(directory),
                "--index",
                MAIN,
                "--url",
                ",".join(self.cluster.urls),
                *arguments,
            ],
            capture_output=True,
            text=True,
            timeout=240,
        )

    def restore_backup(self, rng, backup):
        """Restores backup beside the original, reads it, and repeats requests that were answered
        before it began.
        """
        name = backup["directory"].name
        process = self.run_command("restore", backup["directory"], "--as", name, "--shards", "3")
        if process.returncode:
            return self.record("stall", text=f"restore failed: {process.stderr[-500:]}")
        writes = [
            each for each in self.records if each["type"] == "write" and each["target"] == MAIN
        ]
        response = self.call_until_acknowledged(
            rng,
            "POST",
            f"/{name}/_mget",
            {"ids": sorted({each["id"] for each in writes if each["id"]})},
        )[1]
        backup["documents"] = [
            (each["_id"], each.get("_seq_no"), each.get("_version"), each.get("_source"))
            for each in response["docs"]
            if "found" in each
        ]
        backup["retries"] = []
        for request in self.retry_candidates[:300]:
            originals = [
                next(
                    (
                        each
                        for each in item["attempts"]
                        if is_conclusive(each["status"]) and each["end"] < backup["start"]
                    ),
                    None,
                )
                for item in request["items"]
            ]
            if request["target"] == MAIN and all(originals):
                items = [{**item, "attempts": []} for item in request["items"]]
                self.send_attempt(rng, {**request, "target": name, "refresh": None}, items, 15)
                backup["retries"] += [
                    (original, item["attempts"][0])
                    for original, item in zip(originals, items, strict=False)
                ]

    def run_housekeeping(self, rng):
        shard_counts = {index: self.options.shards if index == MAIN else 1 for index in INDICES}
        start = get_time()
        while not self.stopping.wait(rng.uniform(1, 5)):
            index = rng.choice([MAIN] * 5 + ALIAS_INDICES)
            action, body = rng.choice(["reshard", "reshard", "rollover", "repair"]), None
            if action == "reshard":
                limit = (
                    self.options.shards
                    * 2
                    ** (1 + self.options.split_rate * (get_time() - start) / self.options.seconds)
                    if index == MAIN
                    else 2
                )
                if shard_counts[index] * 2 > limit:
                    continue
                body = {"number_of_shards": shard_counts[index] * 2}
            elif action == "rollover":
                body = {
                    "mappings": {
                        "properties": {
                            "text": {
                                "type": "text",
                                "analyzer": rng.choice(["english", "standard"]),
                            }
                        }
                    }
                }
                if rng.random() < 0.2:
                    body = {"mappings": {"properties": {"text": {"type": "keyword"}}}}
            if action == "reshard":
                result, response = self.call_until_acknowledged(
                    rng, "POST", f"/{index}/_reshard", body
                )
                shard_counts[index] *= 1 if result["status"] == 409 else 2
            else:
                result, response = self.call(rng, "POST", f"/{index}/_{action}", body, timeout=5)
            if result["status"] == 200 and action != "repair":
                self.task_started.set()
            self.record(
                "task_request", index=index, action=action, task=response.get("task"), **result
            )

    def run_alias_mover(self, rng):
        current = ALIAS_INDICES[0]
        while not self.stopping.wait(rng.uniform(2, 12)):
            target = rng.choice([index for index in ALIAS_INDICES if index != current])
            move = self.record("alias", index=target, start=get_time(), end=float("inf"))
            actions = [
                {"remove": {"index": "side-*", "alias": ALIAS}},
                {"add": {"index": target, "alias": ALIAS}},
            ]
            while get_time() < self.deadline:
                result, response = self.call(
                    rng, "POST", "/_aliases?timeout=3s", {"actions": actions}, timeout=60
                )
                if response.get("acknowledged"):
                    break
                if result["status"] not in (NOT_SENT, 200, 503):
                    # The attempt can commit after a later move.
                    self.record("alias_unknown", index=target, **result)
                time.sleep(0.1)
            move["end"], current = result["end"], target

    # Consumers

    def read_reference(self, rng, index):
        reference = self.record("reference", index=index, events=[], is_complete=False)
        cursor, path = None, f"/_feed/reference-{index}"
        while get_time() < self.deadline:
            is_last = self.finishing.is_set()
            result, page = self.call(
                rng,
                "POST",
                f"{path}/_read",
                {"max_events": 5000, **({"cursor": cursor} if cursor else {})},
                timeout=3,
            )
            if result["status"] == 200:
                reference["events"] += [
                    {**event, "read_time": result["end"]} for event in page["events"]
                ]
                cursor = page["cursor"]
                if is_last and page["caught_up"]:
                    reference["is_complete"] = True
                    return
                if rng.random() < 0.2:
                    self.call(rng, "POST", f"{path}/_commit", {"cursor": cursor}, timeout=1)
            elif is_conclusive(result["status"]):
                self.record("feed_error", consumer=path, **result)
            time.sleep(0.2)

    def run_consumers(self, rng, name, is_permanent):
        while not self.stopping.is_set():
            start = rng.choice(
                [
                    "now",
                    "earliest",
                    "snapshot",
                    "snapshot",
                    int(time.time() * 1000) - rng.choice([100, 3000, 20000]),
                ]
            )
            config = {
                "index": MAIN,
                "start": start,
                "include_before": rng.random() < 0.5,
                "origins": rng.choice(
                    [
                        ["client"],
                        ["client"],
                        ["client", "expiry"],
                        ALL_ORIGINS,
                        rng.sample(ALL_ORIGINS, 2),
                    ]
                ),
            }
            if is_permanent:
                config.update(origins=["client"], start="now")
            if name == "c0" or (not is_permanent and rng.random() < 0.4):
                config["sink"] = {
                    "type": "queue",
                    "url": rng.choice(self.sink_urls),
                    "topic": f"{name}-{next(self.counter)}",
                }
            result, _ = self.call_until_acknowledged(
                rng, "PUT", f"/_feed/{name}?timeout=3s", config
            )
            if result["status"] == 200:
                consumer = self.record(
                    "consumer",
                    name=name,
                    config=config,
                    pages=[],
                    statuses=[],
                    pauses=[],
                    drain_time=None,
                    **result,
                )
                ConsumerDriver(self, rng, consumer).run(
                    10**6 if is_permanent else rng.uniform(2, 25)
                )
            else:
                self.record("consumer_refused", config=config, **result)
            self.call_until_acknowledged(rng, "DELETE", f"/_feed/{name}?timeout=3s")
            self.record(
                "fenced_read", expected=404, **self.call(rng, "POST", f"/_feed/{name}/_read", {})[0]
            )
            # A delayed request for the previous consumer must not reach its successor.
            if name in self.uncertain_consumers:
                name = f"{name.split('-')[0]}-{next(self.counter)}"

    def finish(self):
        """Runs after all faults have ended: waits for the workers and tasks, then reads the final
        state.
        """
        rng = random.Random(self.options.seed)
        self.stopping.set()
        self.deadline = get_time() + 150
        for thread in self.threads:
            thread.join(max(0, self.deadline - get_time() + 10))
        self.deadline = get_time() + 200
        for request in rng.sample(self.retry_candidates, min(300, len(self.retry_candidates))):
            self.send_attempt(rng, {**request, "refresh": None}, request["items"], 15)
        task_deadline = get_time() + 90
        while True:
            tasks = self.call_until_acknowledged(rng, "GET", "/_tasks")[1]["tasks"]
            if all(task["completed"] for task in tasks) or get_time() > task_deadline:
                break
            time.sleep(1)
        self.record(
            "final", tasks=tasks, wall_millis=time.time() * 1000, settings=self.options.settings
        )
        time.sleep(5)
        for index in INDICES:
            result, _ = self.call_until_acknowledged(rng, "POST", f"/{index}/_refresh")
            self.record("refresh", index=index, **result)
            ids = sorted(
                {each["id"] for each in self.records if each["type"] == "write" and each["id"]}
            )
            any(self.send_get(rng, index, ids, 20) for _ in range(5))
            for group in range(GROUP_COUNT):
                any(self.send_search(rng, index, group, 20, "hits") for _ in range(5))
        self.finishing.set()
        for backup in [
            each for each in self.records if each["type"] == "backup" and each["exit_code"] == 0
        ]:
            self.restore_backup(rng, backup)
        for thread in self.reference_threads:
            thread.join(60)


class ConsumerDriver:
    """Reads one consumer until its lifetime ends, and then until it has caught up."""

    def __init__(self, load, rng, consumer):
        self.load, self.rng, self.consumer = load, rng, consumer
        self.path, self.sink = f"/_feed/{consumer['name']}", consumer["config"].get("sink")
        self.slice_count = consumer["slice_count"] = 1 if self.sink else rng.choice([1, 1, 2, 3, 5])
        self.cursors = [[] for _ in range(self.slice_count)]
        self.is_committed = [False] * self.slice_count
        self.uncommitted_pages = [[] for _ in range(self.slice_count)]
        self.offset = 0

    def run(self, lifetime_seconds):
        end = get_time() + lifetime_seconds
        while get_time() < end and not self.load.stopping.wait(self.rng.choice([0.02, 0.1, 0.4])):
            if self.sink:
                self.read_sink()
            else:
                self.read_slice(
                    self.rng.randrange(self.slice_count),
                    self.rng.choice([1, 7, 100, 1000, 1000]),
                    0.4,
                )
                if self.rng.random() < 0.15:
                    self.read_status()
            if self.rng.random() < 0.015:
                self.pause_and_resume()
            if (
                self.sink
                and self.sink is self.consumer["config"]["sink"]
                and self.rng.random() < 0.01
                and "feed.retention_bytes" not in self.load.options.settings
            ):
                self.replace_sink()
        start, pending = get_time(), set(range(self.slice_count))
        while pending and get_time() < self.load.deadline:
            if self.sink:
                # Under writes, the lag of a push consumer is rarely 0.
                if self.read_sink():
                    pending = set()
                elif get_time() > start + 10 and not self.load.stopping.is_set():
                    return
            else:
                pending = {
                    each
                    for each in range(self.slice_count)
                    if not self.read_slice(each, 3000, 1) and each in pending
                }
            time.sleep(0.05)
        self.consumer["drain_time"] = None if pending else start
        if pending:
            self.load.record(
                "stall",
                text=f"consumer {self.consumer['config']} does not drain: "
                f"{self.consumer['statuses'][-1:]}",
            )

    def replace_sink(self):
        """Moves the consumer to an empty topic, which must then get every event again."""
        self.sink = {**self.sink, "topic": f"{self.sink['topic']}-refill"}
        self.load.call_until_acknowledged(
            self.rng, "PUT", f"{self.path}/_sink?timeout=3s", self.sink
        )
        self.load.records.append(dict(self.consumer))
        self.consumer.update(pages=[], statuses=[], pauses=[], refill_time=get_time())
        self.offset = 0

    def read_status(self):
        result, response = self.load.call(self.rng, "GET", self.path)
        if result["status"] == 200:
            self.consumer["statuses"].append({**result, "body": response})
            if response["state"] == "paused":  # A delayed attempt of _pause has taken effect.
                self.load.call_until_acknowledged(self.rng, "POST", f"{self.path}/_resume")
            return self.consumer["statuses"][-1]

    def read_sink(self, reads_status=True):
        status = reads_status and self.read_status()
        while True:
            start = get_time()
            code, page = try_request(
                self.load.cluster.queue["url"],
                "GET",
                f"/topics/{self.sink['topic']}/events?offset={self.offset}&limit=2000",
                timeout=3,
            )
            if code != 200:
                return False
            self.consumer["pages"].append(
                {
                    "slice": 0,
                    "start": start,
                    "end": get_time(),
                    "events": page["events"],
                    "caught_up": False,
                }
            )
            self.offset = page["next_offset"]
            if not page["events"]:
                break
        if status:
            status["sink_offset"] = self.offset
        return status and status["body"]["lag_events"] == 0

    def read_slice(self, slice_id, max_events, commit_probability):
        rng, cursors = self.rng, self.cursors[slice_id]
        body = {"max_events": max_events, "wait": rng.choice(["0s", "0s", "200ms"])}
        if cursors and not (self.is_committed[slice_id] and rng.random() < 0.5):
            body["cursor"] = cursors[-1]
        elif self.slice_count > 1:
            body["slice"] = {"id": slice_id, "max": self.slice_count}
        result, response = self.load.call(rng, "POST", f"{self.path}/_read", body, timeout=3)
        if result["status"] == 409:
            self.read_status()
        elif result["status"] != 200 and is_conclusive(result["status"]):
            self.load.record("feed_error", consumer=self.consumer["config"], **result)
        if result["status"] != 200 or rng.random() < 0.1:
            return False
        page = {
            **result,
            "slice": slice_id,
            "events": response["events"],
            "caught_up": response["caught_up"],
            "has_cursor": "cursor" in body,
        }
        self.consumer["pages"].append(page)
        self.uncommitted_pages[slice_id].append(page)
        cursors.append(response["cursor"])
        self.is_committed[slice_id] = False
        if rng.random() < commit_probability:
            result = self.commit_cursor(cursors[-1])
            self.is_committed[slice_id] = result["status"] == 200
            for each in self.uncommitted_pages[slice_id]:
                each.setdefault("commit_start", result["start"])
                if self.is_committed[slice_id]:
                    each["commit_end"] = result["end"]
            if self.is_committed[slice_id]:
                self.uncommitted_pages[slice_id] = []
                if rng.random() < 0.2:
                    self.commit_cursor(rng.choice(cursors))
        return response["caught_up"]

    def commit_cursor(self, cursor):
        result, _ = self.load.call(
            self.rng, "POST", f"{self.path}/_commit", {"cursor": cursor}, timeout=2
        )
        if result["status"] != 200 and is_conclusive(result["status"]):
            self.load.record("feed_error", consumer=self.consumer["config"], **result)
        return result

    def pause_and_resume(self):
        self.load.call_until_acknowledged(self.rng, "POST", f"{self.path}/_pause?timeout=3s")
        start = get_time()
        for _ in range(3):
            self.load.record(
                "fenced_read",
                expected=409,
                promise="H12 F10",
                **self.load.call(self.rng, "POST", f"{self.path}/_read", {})[0],
            )
        time.sleep(self.rng.uniform(0, 3))
        if self.sink:
            self.read_sink(False)
            self.consumer["pauses"].append((start, self.offset))
        self.load.call_until_acknowledged(self.rng, "POST", f"{self.path}/_resume?timeout=3s")
