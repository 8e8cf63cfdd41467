"""A sorted scroll over two indices omits documents, repeats them, or never ends (S12, S4).

The sort field has different number types in the two indices, as after dynamic mapping of 3 and
2.99, or is unmapped in one. OpenSearch 3.5 returns each of the 400 documents once in every case.
--control maps the field as float in both indices.
"""

import collections

from search_support import create_index, index_documents, join_failures, list_ids

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
DOCUMENTS_PER_INDEX = 200
PAGE_SIZE = 10
MAX_PAGE_COUNT = 400


def build_whole_price(number):
    return {"price": 1 + number % 5}


def build_fractional_price(number):
    return {"price": round(1 + number % 5 + (0.1, 0.49, 0.99)[number % 3], 2)}


def build_optional_price(number):
    return build_fractional_price(number) if number % 4 else {"free": True}


def build_no_price(_):
    return {"free": True}


# For each of two indices: the type of price (None leaves it to dynamic mapping), and the source
# builder.
CASES = {
    "dynamic-long-and-float": [(None, build_whole_price), (None, build_fractional_price)],
    "float-and-double": [("float", build_fractional_price), ("double", build_fractional_price)],
    "float-and-unmapped": [("float", build_optional_price), (None, build_no_price)],
}


def read_scroll(url, pattern, order):
    """Returns the ids of all pages, and whether the scroll ended within MAX_PAGE_COUNT pages."""
    response = send_checked(
        url,
        "POST",
        f"/{pattern}/_search?scroll=1m",
        {"size": PAGE_SIZE, "sort": [{"price": {"order": order, "unmapped_type": "long"}}]},
    )
    ids = []
    for _ in range(MAX_PAGE_COUNT):
        if not list_ids(response):
            return ids, True
        ids += list_ids(response)
        response = send_checked(
            url, "POST", "/_search/scroll", {"scroll_id": response["_scroll_id"], "scroll": "1m"}
        )
    return ids, False


def check_searches(url):
    failures = []
    for name, indices in CASES.items():
        for position, (field_type, build_source) in enumerate(indices):
            field_type = "float" if CONTROL else field_type
            create_index(
                url, f"{name}-{position}", {"price": {"type": field_type}} if field_type else {}
            )
            index_documents(
                url,
                f"{name}-{position}",
                {
                    f"{position}-{number}": build_source(number)
                    for number in range(DOCUMENTS_PER_INDEX)
                },
            )
        for order in ("asc", "desc"):
            try:
                ids, has_ended = read_scroll(url, f"{name}-*", order)
            except RuntimeError as error:
                if "scroll=1m: 400" in str(error):  # A refusal of the first page is a valid fix.
                    continue
                raise
            counts = collections.Counter(ids)
            omitted_count = 2 * DOCUMENTS_PER_INDEX - len(counts)
            repeated_count = sum(count > 1 for count in counts.values())
            if omitted_count or repeated_count:
                failures.append(
                    f"{name} {order}: {omitted_count} omitted, {repeated_count} repeated"
                    + ("" if has_ended else f", no end within {MAX_PAGE_COUNT} pages")
                )
    return join_failures(failures)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
