"""S4: a documented query gives the answer of OpenSearch 3.5, except for the listed differences.

A fuzzy query, or a match with a numeric fuzziness, has an empty text on a keyword field, as an
empty search box sends it. OpenSearch 3.5 matches only the empty keyword. A 400 passes too. With
--control, the text is "new" instead of empty.
"""

from search_support import create_index, index_documents, join_failures, list_ids

from cluster import CONTROL, Cluster, run_reproduction, send_request

RUNS_IN_CI = True
INDEX = "listings"
TEXT = "new" if CONTROL else ""
EXPECTED_IDS = ["new"] if CONTROL else ["empty"]
SOURCES_BY_ID = {
    "empty": {"size": ""},
    "small": {"size": "S"},
    "large": {"size": "XL"},
    "new": {"size": "new"},
}
QUERIES_BY_NAME = {
    "fuzzy": {"fuzzy": {"size": {"value": TEXT, "fuzziness": 2}}},
    "match": {"match": {"size": {"query": TEXT, "fuzziness": 2}}},
    "multi_match": {"multi_match": {"query": TEXT, "fields": ["size"], "fuzziness": 1}},
}


def main():
    failures = []
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, INDEX, {"size": {"type": "keyword"}})
        index_documents(url, INDEX, SOURCES_BY_ID)
        for name, query in QUERIES_BY_NAME.items():
            status, response = send_request(url, "POST", f"/{INDEX}/_search", {"query": query})
            if status == 400 and not CONTROL:
                continue
            if status != 200:
                raise RuntimeError(f"the {name} query got status {status}")
            ids = sorted(list_ids(response))
            if ids != EXPECTED_IDS:
                failures.append(f"{name} with the text {TEXT!r} found {ids}, not {EXPECTED_IDS}")
    return join_failures(failures)


if __name__ == "__main__":
    run_reproduction(main)
