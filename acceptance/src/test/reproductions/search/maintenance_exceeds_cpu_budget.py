"""cache-6 (S50): after changes of the mappings, the maintenance of cached results takes many times
its CPU budget, and gets and searches wait behind it.

The index has "dynamic": false and the default cache settings. Each field that is added to it makes
a replica analyse both versions of every later edit once more, and the budget does not count that.
--control maps the same fields when it creates the index.
"""

import json
import random
import threading
import time

from cache_support import count_maintained_hits
from search_support import index_documents, run_search

from cluster import CONTROL, Cluster, read_metric, run_reproduction, send_checked, send_request

INDEX = "listings"
SHARD_COUNT = 8
LISTING_COUNT = 2000
ADDED_FIELD_COUNT = 40
EDITS_PER_SECOND = 600
LOAD_SECONDS = 30
MAX_DEBT_SECONDS = 5
WORDS = [f"word{number}" for number in range(5000)]
MAINTENANCE_METRIC = "cedarline_search_cache_maintenance_cpu_seconds_total"

# A generous cost of one search, of which maintenance may earn half.
SEARCH_CPU_SECONDS = 0.01


def create_listing():
    return {
        "title": " ".join(random.sample(WORDS, 6)),
        "description": " ".join(random.sample(WORDS, 200)),
        "price": random.randrange(1000),
    }


def create_listings_index(url):
    added_fields = {f"field{n}": {"type": "keyword"} for n in range(ADDED_FIELD_COUNT)}
    properties = {"title": {"type": "text"}, "description": {"type": "text"}}
    properties |= {"price": {"type": "long"}} | (added_fields if CONTROL else {})
    send_checked(
        url,
        "PUT",
        f"/{INDEX}",
        {
            "settings": {"number_of_shards": SHARD_COUNT, "number_of_replicas": 0},
            "mappings": {"dynamic": False, "properties": properties},
        },
    )
    index_documents(url, INDEX, {n: create_listing() for n in range(LISTING_COUNT)})
    for name, mapping in added_fields.items():
        send_checked(url, "PUT", f"/{INDEX}/_mapping", {"properties": {name: mapping}})
        edit_prices(url, 50)


def edit_prices(url, edit_count):
    body = "".join(
        f"{json.dumps({'update': {'_id': str(random.randrange(LISTING_COUNT))}})}\n"
        f"{json.dumps({'doc': {'price': random.randrange(1000)}})}\n"
        for _ in range(edit_count)
    )
    send_checked(url, "POST", f"/{INDEX}/_bulk", body.encode())


def search_listings(url, word):
    query = {"multi_match": {"query": word, "fields": ["title", "description"]}}
    run_search(url, INDEX, {"query": query, "sort": ["price"], "_source": ["title", "price"]})


def repeat_request(request, interval_seconds, stop_event, latencies):
    while not stop_event.wait(interval_seconds):
        start = time.monotonic()
        request()
        latencies.append(time.monotonic() - start)


def main():
    random.seed(1)
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_listings_index(url)
        stop_event, search_latencies, get_latencies = threading.Event(), [], []
        loads = [
            (lambda: search_listings(url, random.choice(WORDS[:5])), 0.2, search_latencies),
            (lambda: send_request(url, "GET", f"/{INDEX}/_doc/1", timeout=90), 0.1, get_latencies),
        ]
        threads = [
            threading.Thread(target=repeat_request, args=(request, interval, stop_event, latencies))
            for request, interval, latencies in loads
        ]
        for thread in threads:
            thread.start()
        try:
            time.sleep(8)
            print(f"maintained hits before the edits: {count_maintained_hits(url)}")
            start = time.monotonic()
            edit_count = 0
            while time.monotonic() - start < LOAD_SECONDS:
                edit_prices(url, 100)
                edit_count += 100
                time.sleep(max(0, start + edit_count / EDITS_PER_SECOND - time.monotonic()))
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        cpu_seconds = read_metric(url, MAINTENANCE_METRIC)
        budget_seconds = MAX_DEBT_SECONDS + len(search_latencies) * SEARCH_CPU_SECONDS / 2
        summary = (
            f"maintenance took {cpu_seconds:.1f} s of CPU time for {len(search_latencies)} searches"
            f" and {edit_count} edits, with a budget below {budget_seconds:.1f} s; the slowest get"
            f" took {max(get_latencies):.2f} s, and the slowest search"
            f" {max(search_latencies):.2f} s"
        )
        print(summary)
        if cpu_seconds > 2 * budget_seconds:
            return summary


run_reproduction(main)
