"""The inner_hits of a collapse include documents that belong to another group (S4).

docs/search.md#collapse says that a document with several values belongs to the lowest, which gives
the expected groups. --control gives each document one value.
"""

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
EXPECTED_IDS_BY_GROUP = {"chairs": ["1"], "tables": ["2"]}


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"category": {"type": "keyword"}})
        index_documents(
            url,
            "listings",
            {
                1: {"category": "chairs" if CONTROL else ["chairs", "tables"]},
                2: {"category": "tables"},
            },
        )
        response = run_search(
            url, "listings", {"collapse": {"field": "category", "inner_hits": {"name": "members"}}}
        )
    ids_by_group = {
        hit["fields"]["category"][0]: sorted(list_ids(hit["inner_hits"]["members"]))
        for hit in response["hits"]["hits"]
    }
    return (
        None
        if ids_by_group == EXPECTED_IDS_BY_GROUP
        else f"groups {ids_by_group}, expected {EXPECTED_IDS_BY_GROUP}"
    )


if __name__ == "__main__":
    run_reproduction(main)
