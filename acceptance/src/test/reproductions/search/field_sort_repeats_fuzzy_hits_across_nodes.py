"""S9: a field sort has one order on all replicas.

A fuzzy match with more similar terms than max_expansions is sorted by price and id. Nothing is
written, and each page goes to the next node. Each match must be on exactly one page. With
--control, max_expansions covers all similar terms.
"""

from paging_support import (
    NODE_COUNT,
    PHONE_PROPERTIES,
    check_pages,
    create_phone_sources,
    load_index_with_epoch,
)

from cluster import CONTROL, Cluster, run_reproduction


def main():
    options = {"query": "smg9100", "fuzziness": "AUTO"}
    if CONTROL:
        options["max_expansions"] = 1000
    search = {"query": {"match": {"model": options}}, "sort": ["price", "_id"]}
    with Cluster(NODE_COUNT, memory="3gb", cores=4) as cluster:
        load_index_with_epoch(cluster, PHONE_PROPERTIES, create_phone_sources())
        return check_pages(cluster, search)


if __name__ == "__main__":
    run_reproduction(main)
