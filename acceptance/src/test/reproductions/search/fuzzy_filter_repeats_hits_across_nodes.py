"""S52: with fuzzy terms, all pages of a search by score come from one row.

A bool query has a fuzzy match in its filter, with more similar terms than max_expansions. Nothing
is written, and each page goes to the next node. Each match must be on exactly one page. With
--control, the fuzzy match is a must clause.
"""

from paging_support import (
    NODE_COUNT,
    PHONE_PROPERTIES,
    check_pages,
    create_phone_sources,
    load_index_with_epoch,
)

from cluster import CONTROL, Cluster, run_reproduction

TITLE_CLAUSE = {"match": {"title": "phone"}}
FUZZY_CLAUSE = {"match": {"model": {"query": "smg9100", "fuzziness": "AUTO"}}}


def main():
    if CONTROL:
        query = {"bool": {"must": [TITLE_CLAUSE, FUZZY_CLAUSE]}}
    else:
        query = {"bool": {"must": TITLE_CLAUSE, "filter": FUZZY_CLAUSE}}
    with Cluster(NODE_COUNT, memory="3gb", cores=4) as cluster:
        load_index_with_epoch(cluster, PHONE_PROPERTIES, create_phone_sources())
        return check_pages(cluster, {"query": query})


if __name__ == "__main__":
    run_reproduction(main)
