"""Set-up and checks that the reproductions of paging across coordinators share."""

import time
from collections import Counter

from search_support import create_index, index_documents, list_ids, run_search

from cluster import send_checked, wait_until

INDEX = "listings"
NODE_COUNT = 4
PAGE_SIZE = 10
ATTEMPT_COUNT = 8
PHONE_PROPERTIES = {"title": {"type": "text"}, "model": {"type": "text"}, "price": {"type": "long"}}


def load_index(cluster, properties, sources_by_id, settings=None):
    """Four nodes form three rows, so one row divides the shards between two nodes."""
    create_index(
        cluster.urls[0],
        INDEX,
        properties,
        {
            "number_of_shards": 8,
            "number_of_replicas": 2,
            "requests.cache.enable": False,
            **(settings or {}),
        },
    )
    cluster.wait_for_green()
    index_documents(cluster.urls[0], INDEX, sources_by_id)


def load_index_with_epoch(cluster, properties, sources_by_id, settings=None):
    """The index scores like one of 100,000 documents or more."""
    epoch_settings = {"search.statistics.min_documents": 0, **(settings or {})}
    load_index(cluster, properties, sources_by_id, epoch_settings)
    send_checked(cluster.urls[0], "POST", f"/{INDEX}/_term_statistics/_refresh")
    wait_until(lambda: len(list_epochs(cluster)) == 1, 30, "common epoch")


def list_epochs(cluster):
    path = f"/{INDEX}/_term_statistics"
    epochs = {send_checked(url, "GET", path)["epoch"] for url in cluster.urls}
    return set() if None in epochs else epochs


def check_pages(cluster, search):
    """Returns a violation only if each attempt has one, because a search may leave a slow row."""
    for _ in range(ATTEMPT_COUNT):
        violation = check_pages_once(cluster, search)
        if violation is None:
            return None
        time.sleep(1)
    return f"in each of {ATTEMPT_COUNT} attempts, {violation}"


def check_pages_once(cluster, search):
    """Reads all pages of the body search from the nodes in turn, as through a load balancer.

    Returns a description of the hits that repeat or are missing, or None.
    """
    epochs = list_epochs(cluster)
    complete_body = {**search, "size": 1000, "_source": False}
    expected_ids = list_ids(run_search(cluster.urls[0], INDEX, complete_body))
    if len(expected_ids) < 4 * PAGE_SIZE:
        raise RuntimeError(f"the search has only {len(expected_ids)} hits")
    paged_ids, totals = [], set()
    for page, start in enumerate(range(0, len(expected_ids), PAGE_SIZE)):
        body = {**complete_body, "from": start, "size": PAGE_SIZE}
        response = run_search(cluster.urls[page % NODE_COUNT], INDEX, body)
        paged_ids += list_ids(response)
        totals.add(response["hits"]["total"]["value"])
    if list_epochs(cluster) != epochs:
        raise RuntimeError(f"the epoch {epochs} did not last for all pages")
    repeated_count = sum(count > 1 for count in Counter(paged_ids).values())
    missing_count = len(set(expected_ids) - set(paged_ids))
    if repeated_count or missing_count:
        return (
            f"the pages disagreed without any write; the last ones repeated {repeated_count} and"
            f" skipped {missing_count} of {len(expected_ids)} hits, with totals {sorted(totals)}"
        )
    return None


def create_phone_sources():
    """Returns 1,000 documents, of which over 200 have a model within two edits of smg9100."""
    return {
        str(number): {
            "title": "phone" + " used" * (number % 5),
            "model": f"smg{9000 + number}",
            "price": number % 37,
        }
        for number in range(1000)
    }
