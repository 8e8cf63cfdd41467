"""discovery-7 (S66): among 21 documents, knn with ef_search 10,000 misses an exact match, because
only 2 * k + 4 candidates get exact scores. docs/vector-search.md says that more candidates miss
less.

--control omits the one distant vector.
"""

from discovery_support import create_knn_query, run_on_node
from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, run_reproduction, send_checked

RUNS_IN_CI = True
VECTORS = {f"variant{i}": [1000, 0, 300 + i, 700] for i in range(20)}
DISTANT_VECTOR = [-100_000, 30_000, 0, 50_000]


def check_exact_matches(url: str) -> str | None:
    properties = {"embedding": {"type": "knn_vector", "dimension": 4}}
    create_index(url, "listings", properties, {"knn": True})
    vectors = VECTORS if CONTROL else VECTORS | {"distant": DISTANT_VECTOR}
    index_documents(url, "listings", {key: {"embedding": each} for key, each in vectors.items()})
    send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=1")
    send_checked(url, "POST", "/listings/_refresh")
    missed_count = 0
    for document_id, vector in VECTORS.items():
        query = create_knn_query(vector, 1, method_parameters={"ef_search": 10_000})
        missed_count += list_ids(run_search(url, "listings", {"query": query})) != [document_id]
    if missed_count == 0:
        return None
    return (
        f"{missed_count} of {len(VECTORS)} documents are not the nearest neighbor of their vector"
    )


def main() -> str | None:
    return run_on_node(check_exact_matches)


if __name__ == "__main__":
    run_reproduction(main)
