"""Measures the times of R1, W15 and L14 on three data nodes, through a search-only coordinator.

It prints the measurements, and reports a violation only if a median exceeds twice its bound, so
that a busy machine does not decide the result. --control injects no fault.
"""

import os
import signal
import statistics
import threading
import time

from history_support import encode_ndjson, try_request
from operations_support import Deployment, call_checked, wait_for_green
from placement_support import find_leader_name, start_cluster

from cluster import CONTROL, run_reproduction

GRAMS = {
    "max_ngram_diff": 20,
    "analysis": {
        "tokenizer": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 8}},
        "analyzer": {"grams": {"type": "custom", "tokenizer": "grams"}},
    },
}


def time_request(url, method, path, body=None, is_keyed=True):
    headers = {"Idempotency-Key": os.urandom(8).hex()} if is_keyed and body else None
    start = time.monotonic()
    status, response = try_request(url, method, path, body, headers)
    return status, round((time.monotonic() - start) * 1000), response


def time_write(url, document_id="L1", is_keyed=True):
    return time_request(url, "PUT", f"/listings/_doc/{document_id}", {"price": 1}, is_keyed)[:2]


def stop_nodes(nodes, signal_number):
    for node in [] if CONTROL else nodes:
        node.process.send_signal(signal_number)


def resume_nodes(nodes, signal_number):
    for node in [] if CONTROL else nodes:
        if signal_number == signal.SIGSTOP:
            node.process.send_signal(signal.SIGCONT)
        else:
            node.process.wait()
            node.start()


def measure_edits_during_bulks(url):
    stopping, statuses = threading.Event(), []

    def send_bulks(client):
        while not stopping.is_set():
            lines = []
            for number in range(500):
                lines += [
                    {"index": {"_id": f"B{client}-{number}"}},
                    {"text": os.urandom(300).hex()},
                ]
            status, millis, response = time_request(
                url, "POST", "/listings/_bulk", encode_ndjson(lines)
            )
            items = response.get("items", [])
            statuses.append((millis, {each["index"]["status"] for each in items} or {status}))

    threads = [threading.Thread(target=send_bulks, args=(client,)) for client in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(4)
    edits = [time.sleep(0.2) or time_write(url) for _ in range(40)]
    stopping.set()
    for thread in threads:
        thread.join()
    print(f"L14 bulks: {statuses}")
    return edits, statistics.median(millis for millis, _ in statuses)


def main():
    options_by_name = {f"n{number}": [] for number in range(3)}
    options_by_name["s0"] = ["--roles", "search"]
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name)
        url, violations = nodes["s0"].url, []
        settings = {"number_of_shards": 1, "number_of_search_replicas": 1, **GRAMS}
        mappings = {"properties": {"text": {"type": "text", "analyzer": "grams"}}}
        call_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})

        def check_median(name, results, bound_millis, statuses):
            print(f"{name}: {results}")
            if statistics.median(millis for _, millis in results) > 2 * bound_millis or any(
                status not in statuses and not CONTROL for status, _ in results
            ):
                violations.append(f"{name}: {results}")

        def find_leader():
            wait_for_green(list(nodes.values()))
            for _ in range(20):
                time_write(url)
            return nodes[find_leader_name(url, "listings")]

        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            results = []
            for _ in range(3):
                leader = find_leader()
                stop_nodes([leader], signal_number)
                results.append(time_write(url))
                resume_nodes([leader], signal_number)
            check_median(f"R1 {signal_number.name}", results, 500, {200})

            leader = find_leader()
            stopped = [leader, next(node for node in nodes.values() if node is not leader)]
            stop_nodes(stopped, signal_number)
            print(f"W15 {signal_number.name}, first write: {time_write(url)}")
            results = [time_write(url, is_keyed=number % 2) for number in range(6)]
            results += [time_request(url, "GET", "/listings/_doc/L1")[:2] for _ in range(3)]
            check_median(f"W15 {signal_number.name}", results, 80, {503})
            resume_nodes(stopped, signal_number)

        find_leader()
        edits, bulk_millis = measure_edits_during_bulks(url)
        check_median("L14 single edits", edits, bulk_millis / 4, {200})
        return "; ".join(violations) or None


run_reproduction(main)
