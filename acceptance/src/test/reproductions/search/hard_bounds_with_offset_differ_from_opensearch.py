"""S4: with offset, the hard_bounds of a histogram select other buckets than in OpenSearch.

Each expected value is that of OpenSearch 3.5. --control omits offset.
"""

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction

WEEKS = {
    "field": "created_at",
    "calendar_interval": "week",
    "format": "yyyy-MM-dd",
    "hard_bounds": {"min": "2023-02-07", "max": "2023-02-28"},
}
PRICES = {"field": "price", "interval": 10, "hard_bounds": {"min": 0, "max": 20}}
# The type, its options, the offset, and the expected keys with and without that offset.
CASES = [
    (
        "date_histogram",
        WEEKS,
        "-1d",
        ["2023-02-12", "2023-02-19", "2023-02-26"],
        ["2023-02-06", "2023-02-13", "2023-02-20"],
    ),
    ("histogram", PRICES, 1, [1, 11, 21], [0, 10, 20]),
]


def check_searches(url: str) -> str | None:
    create_index(url, "listings", {"created_at": {"type": "date"}, "price": {"type": "long"}})
    sources = {day: {"created_at": f"2023-02-{day:02}", "price": day} for day in range(1, 29)}
    index_documents(url, "listings", sources)
    failures = []
    for name, options, offset, offset_keys, control_keys in CASES:
        aggregation = {name: options if CONTROL else {**options, "offset": offset}}
        result = run_search(url, "listings", {"aggs": {"all": aggregation}})["aggregations"]["all"]
        keys = [bucket.get("key_as_string", bucket["key"]) for bucket in result["buckets"]]
        expected_keys = control_keys if CONTROL else offset_keys
        if keys != expected_keys:
            failures.append(f"{name} has the keys {keys}, expected {expected_keys}")
    return join_failures(failures)


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
