"""J15 (S4): a term that two fuzzy words expand to has another score after a restart.

--control searches for one fuzzy word.
"""

import string

from search_support import create_index, index_documents, run_search

from cluster import CONTROL, Cluster, run_reproduction

SUFFIXES = [3 * letter for letter in string.ascii_lowercase[:23]]


def load_titles(url):
    create_index(url, "listings", {"title": {"type": "text"}})
    # Only the first word expands to the last term, which is frequent.
    templates = ["y{}", "z{}", *["y{}x"] * 3]
    titles = [template.format(suffix) for suffix in SUFFIXES for template in templates]
    index_documents(url, "listings", dict(enumerate({"title": title} for title in titles)))


def list_scores(url):
    texts = [f"y{suffix}" if CONTROL else f"y{suffix} z{suffix}" for suffix in SUFFIXES]
    return [
        hit["_score"]
        for text in texts
        for hit in run_search(
            url, "listings", {"query": {"match": {"title": {"query": text, "fuzziness": 1}}}}
        )["hits"]["hits"]
    ]


def main():
    with Cluster(1, memory="1gb", cores=2) as cluster:
        load_titles(cluster.urls[0])
        expected = list_scores(cluster.urls[0])
        cluster.kill(cluster.nodes[0])
        cluster.restart(cluster.nodes[0])
        cluster.wait_for_green()
        pairs = zip(list_scores(cluster.urls[0]), expected, strict=True)
        if changed_count := sum(after != before for after, before in pairs):
            return f"{changed_count} of {len(expected)} scores changed"


if __name__ == "__main__":
    run_reproduction(main)
