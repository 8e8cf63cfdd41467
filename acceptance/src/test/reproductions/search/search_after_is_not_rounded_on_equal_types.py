"""search_after over two indices with one mapping skips documents or never ends (S4, S9). 0.2.0
passes.

The client passes the price from _source or docvalue_fields, or prints the hit's sort value with 17
digits.
--control keeps all documents in one index.
"""

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction

DOCUMENT_COUNT = 100
MAX_PAGE_COUNT = 40
PRICES = [price * 0.9 for price in (4.99, 9.99, 14.99, 19.99)]
CASES = [
    ("source", {"type": "float"}, lambda hit: repr(hit["_source"]["price"])),
    (
        "source",
        {"type": "scaled_float", "scaling_factor": 100},
        lambda hit: repr(hit["_source"]["price"]),
    ),
    ("docvalue", {"type": "float"}, lambda hit: repr(hit["fields"]["price"][0])),
    ("17digits", {"type": "double"}, lambda hit: "{:.17g}".format(hit["sort"][0])),
]


def read_ids(url, pattern, format_price):
    ids, search_after = [], ""
    for _ in range(MAX_PAGE_COUNT):
        body = f'{{"sort": ["price", "_id"], "docvalue_fields": ["price"]{search_after}}}'
        hits = run_search(url, pattern, body.encode())["hits"]["hits"]
        if not hits:
            break
        ids += [hit["_id"] for hit in hits]
        search_after = f', "search_after": [{format_price(hits[-1])}, "{ids[-1]}"]'
    return ids


def main():
    failures = []
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        for origin, mapping, format_price in CASES:
            prefix = f"{origin}-{mapping['type']}"
            index_count = 1 if CONTROL else 2
            for offset in range(index_count):
                create_index(url, f"{prefix}-{offset}", {"price": mapping})
                index_documents(
                    url,
                    f"{prefix}-{offset}",
                    {
                        number: {"price": PRICES[number // 25]}
                        for number in range(offset, DOCUMENT_COUNT, index_count)
                    },
                )
            ids = read_ids(url, f"{prefix}-*", format_price)
            if len(ids) != DOCUMENT_COUNT or len(set(ids)) != DOCUMENT_COUNT:
                failures.append(
                    f"{prefix}: {len(ids)} hits, {len(set(ids))} distinct, of {DOCUMENT_COUNT}"
                )
    return join_failures(failures)


if __name__ == "__main__":
    run_reproduction(main)
