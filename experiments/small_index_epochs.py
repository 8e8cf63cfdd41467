"""Compares the default with epochs at any size (journal/bugs/J19-pages-by-relevance.md).

Run it like a reproduction, with acceptance/src/test/reproductions/support in PYTHONPATH.
"""

import time

from search_support import create_index, index_documents, list_ids, run_search

from cluster import Cluster, run_reproduction, send_checked

EPOCH_DELAY_SECONDS = 6
MAPPINGS = {"title": {"type": "text"}}
TITLES = ["red"] * 8 + ["blue"] * 5 + ["blue with other words"] + ["green"] * 500


def add_titles(url, index, titles, first_id=0):
    sources = {number: {"title": title} for number, title in enumerate(titles, first_id)}
    index_documents(url, index, sources)


def read_page(url, index, text, offset=0):
    body = {"query": {"match": {"title": text}}, "size": 5, "from": offset}
    return set(list_ids(run_search(url, index, body)))


def count_repeats_after_merge(url, index, delay_seconds):
    add_titles(url, index, TITLES)
    for number in range(3):
        send_checked(url, "DELETE", f"/{index}/_doc/{number}?refresh=true")
    time.sleep(delay_seconds)
    first_page = read_page(url, index, "red blue")
    send_checked(url, "POST", f"/{index}/_forcemerge?max_num_segments=1")
    return len(first_page & read_page(url, index, "red blue", 5))


def count_repeats_without_change(url, index):
    add_titles(url, index, ["green"] * 20)
    time.sleep(EPOCH_DELAY_SECONDS)
    add_titles(url, index, ["red"] * 50 + ["blue"] * 5, 20)
    first_page = read_page(url, index, "red blue")
    time.sleep(EPOCH_DELAY_SECONDS)
    return len(first_page & read_page(url, index, "red blue", 5))


def count_rarest_term_hits(url, index):
    add_titles(url, index, ["blue"] * 5 + ["green"] * 500)
    time.sleep(EPOCH_DELAY_SECONDS)
    add_titles(url, index, ["red"] * 100, 505)
    time.sleep(EPOCH_DELAY_SECONDS)
    return len(read_page(url, index, "red blue") & set("01234"))


def main():
    measurements = {
        "repeats, merge at once": lambda url, index: count_repeats_after_merge(url, index, 0),
        "repeats, merge later": lambda url, index: count_repeats_after_merge(
            url, index, EPOCH_DELAY_SECONDS
        ),
        "repeats, no change between pages": count_repeats_without_change,
        "hits of the rarest term": count_rarest_term_hits,
    }
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        for min_documents in (100_000, 0):
            for number, (name, measure) in enumerate(measurements.items()):
                index = f"listings-{min_documents}-{number}"
                settings = {"index.search.statistics.min_documents": min_documents}
                create_index(url, index, MAPPINGS, settings)
                print(f"min_documents={min_documents}: {name}: {measure(url, index)} of 5")


run_reproduction(main)
