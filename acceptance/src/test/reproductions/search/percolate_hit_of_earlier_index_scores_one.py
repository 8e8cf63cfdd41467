"""K16: every `percolate` hit scores 1 in an index below `analysis_version` 3. --control has 3."""

from search_support import create_index, index_documents, run_search

from cluster import CONTROL, run_reproduction, start_single_node

PROPERTIES = {"query": {"type": "percolator"}, "title": {"type": "text"}}
QUERIES = {
    boost: {"query": {"match": {"title": {"query": "lamp", "boost": boost}}}} for boost in (1, 5)
}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "alerts", PROPERTIES, {"analysis_version": 3 if CONTROL else 2})
        index_documents(url, "alerts", QUERIES)
        query = {"percolate": {"field": "query", "document": {"title": "oak lamp"}}}
        hits = run_search(url, "alerts", {"query": query})["hits"]["hits"]
    scores = [hit["_score"] for hit in hits]
    return None if len(set(scores)) == len(QUERIES) else f"the boosts 1 and 5 score {scores}"


run_reproduction(main)
