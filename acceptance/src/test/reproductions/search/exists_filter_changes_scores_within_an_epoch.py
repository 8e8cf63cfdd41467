"""S51: within an epoch of term statistics, a score depends only on the query and the document.

The query has a should clause with an exists filter on price. A client reads it in pages with
search_after on _score and _id. Between the first two pages, another client writes one document
that has no price and matches no clause. The scores of the other documents must stay the same, and
the pages must return each match once. With --control, the new document has a price.
"""

import itertools

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked

INDEX = "listings"
COPY_COUNT = 6
PAGE_SIZE = 3
QUERY = {
    "bool": {
        "should": [
            {
                "bool": {
                    "must": {"match": {"title": "oak table"}},
                    "filter": {"exists": {"field": "price"}},
                }
            },
            {"match": {"description": "oak table"}},
        ]
    }
}


def create_sources():
    """Returns COPY_COUNT equal documents for each of 48 combinations of two texts."""
    titles = ["oak table" + " old" * count for count in range(6)]
    descriptions = ["oak table" + " used" * count for count in range(8)]
    matches = [
        {"title": title, "description": description, "price": 10}
        for title, description in itertools.product(titles, descriptions)
        for _ in range(COPY_COUNT)
    ]
    others = [
        {"title": title, "description": description, "price": 10}
        for title, description in [("oak chair", "red lamp")] * 50
        + [("sofa", "blue table")] * 90
        + [("lamp", "new")] * 400
    ]
    return {f"{number:04}": source for number, source in enumerate(matches + others)}


def read_hits(url, size, search_after=None):
    body = {"query": QUERY, "sort": ["_score", "_id"], "size": size, "_source": False}
    if search_after:
        body["search_after"] = search_after
    return run_search(url, INDEX, body)["hits"]["hits"]


def get_epoch(url):
    return send_checked(url, "GET", f"/{INDEX}/_term_statistics")["epoch"]


def main():
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(
            url,
            INDEX,
            {"title": {"type": "text"}, "description": {"type": "text"}, "price": {"type": "long"}},
            {"search.statistics.min_documents": 0, "requests.cache.enable": False},
        )
        index_documents(url, INDEX, create_sources())
        send_checked(url, "POST", f"/{INDEX}/_term_statistics/_refresh")
        epoch = get_epoch(url)
        hits_before = read_hits(url, 1000)

        new_source = {"title": "sofa", "price": 10} if CONTROL else {"title": "sofa"}
        index_documents(url, INDEX, {"unrelated": new_source})

        scores_after = {hit["_id"]: hit["_score"] for hit in read_hits(url, 1000)}
        changed = [hit for hit in hits_before if scores_after[hit["_id"]] != hit["_score"]]
        ids_before = [hit["_id"] for hit in hits_before]
        repeated_page_count = skipped_page_count = 0
        for end in range(PAGE_SIZE, len(hits_before), PAGE_SIZE):
            next_page = read_hits(url, PAGE_SIZE, hits_before[end - 1]["sort"])
            next_ids = [hit["_id"] for hit in next_page]
            if set(next_ids) & set(ids_before[:end]):
                repeated_page_count += 1
            elif next_ids != ids_before[end : end + PAGE_SIZE]:
                skipped_page_count += 1
        if epoch is None or get_epoch(url) != epoch:
            raise RuntimeError(f"the epoch {epoch} did not last for the whole run")

    failures = []
    if changed:
        first = changed[0]
        failures.append(
            f"{len(changed)} of {len(hits_before)} scores changed within one epoch, such as that of"
            f" document {first['_id']} from {first['_score']} to {scores_after[first['_id']]}"
        )
    if repeated_page_count or skipped_page_count:
        failures.append(
            f"after the write, {repeated_page_count} next pages repeated hits,"
            f" and {skipped_page_count} skipped hits"
        )
    return join_failures(failures)


if __name__ == "__main__":
    run_reproduction(main)
