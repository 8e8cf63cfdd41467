"""A search by relevance omits its best hits if analysis puts one term twice at a position (S4, S8).

The synonym rule "sofa, sofas, couch" before a stemmer yields the terms sofa, sofa and couch.
keyword_repeat yields a word twice if it is its own stem. Each first page is compared with the
scores of an exhaustive BM25 model, which equal those of OpenSearch 3.5.
--control removes the duplicate terms from the analyzers.
"""

import math
import random

from search_support import create_index, index_documents, join_failures, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DOCUMENT_COUNT = 40000
PAGE_SIZE = 10
# Every word is its own Porter stem.
WORDS = "sofa oak red lamp chair new couch wood black desk bed shelf green small old soft".split()
WORDS += [f"w{number}" for number in range(200)]
COPY_COUNT = 1 if CONTROL else 2
SOFA_TERMS = ["sofa"] * COPY_COUNT + ["couch"]
# The field, the query text, the terms at each query position, and the indexed copies of each word.
CASES = [
    ("title", "oak sofa", [["oak"], SOFA_TERMS], 1),
    ("title", "red sofa", [["red"], SOFA_TERMS], 1),
    ("title", "lamp sofa", [["lamp"], SOFA_TERMS], 1),
    ("title.repeat", "red lamp", [["red"] * COPY_COUNT, ["lamp"] * COPY_COUNT], COPY_COUNT),
    ("title.repeat", "oak desk", [["oak"] * COPY_COUNT, ["desk"] * COPY_COUNT], COPY_COUNT),
    ("title.repeat", "black sofa", [["black"] * COPY_COUNT, ["sofa"] * COPY_COUNT], COPY_COUNT),
]


def build_settings():
    rule = "sofa, couch" if CONTROL else "sofa, sofas, couch"
    repeat_filters = ["lowercase", "keyword_repeat", "porter_stem"] + (
        ["remove_duplicates"] if CONTROL else []
    )
    return {
        "analysis": {
            "filter": {"furniture": {"type": "synonym_graph", "synonyms": [rule]}},
            "analyzer": {
                "stem": {"tokenizer": "standard", "filter": ["lowercase", "porter_stem"]},
                "synonyms": {
                    "tokenizer": "standard",
                    "filter": ["lowercase", "furniture", "porter_stem"],
                },
                "repeat": {"tokenizer": "standard", "filter": repeat_filters},
            },
        }
    }


def generate_titles():
    generator = random.Random(1)
    weights = [1 / (rank + 2) for rank in range(len(WORDS))]
    return [
        generator.choices(WORDS, weights, k=2 + int(generator.random() * 8))
        for _ in range(DOCUMENT_COUNT)
    ]


def compute_scores(titles, term_groups, indexed_copy_count):
    average_length = indexed_copy_count * sum(map(len, titles)) / len(titles)
    scores = [0.0] * len(titles)
    for terms in term_groups:
        document_frequency = max(sum(term in title for title in titles) for term in terms)
        idf = math.log(1 + (len(titles) - document_frequency + 0.5) / (document_frequency + 0.5))
        for number, title in enumerate(titles):
            frequency = indexed_copy_count * sum(map(title.count, terms))
            scores[number] += (
                idf * frequency / (frequency + 1.2 * (0.25 + 0.75 * len(title) / average_length))
            )
    return scores


def check_searches(url):
    create_index(
        url,
        "listings",
        {
            "title": {
                "type": "text",
                "analyzer": "stem",
                "search_analyzer": "synonyms",
                "fields": {"repeat": {"type": "text", "analyzer": "repeat"}},
            }
        },
        build_settings(),
    )
    titles = generate_titles()
    index_documents(
        url, "listings", {number: {"title": " ".join(title)} for number, title in enumerate(titles)}
    )
    # The omitted hits depend on the segments, so one segment makes the result repeatable.
    send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=1")
    failures = []
    for field, text, term_groups, indexed_copy_count in CASES:
        scores = compute_scores(titles, term_groups, indexed_copy_count)
        hits = run_search(url, "listings", {"query": {"match": {field: text}}, "size": PAGE_SIZE})[
            "hits"
        ]["hits"]
        for hit in hits:
            if not math.isclose(hit["_score"], scores[int(hit["_id"])], rel_tol=1e-5):
                failures.append(
                    f"match {field} '{text}': document {hit['_id']} scores {hit['_score']},"
                    f" expected {scores[int(hit['_id'])]:.6f}"
                )
                break
        returned = {int(hit["_id"]) for hit in hits}
        expected = sorted(range(len(titles)), key=lambda number: -scores[number])[:PAGE_SIZE]
        omitted_ranks = [
            rank + 1
            for rank, number in enumerate(expected)
            if number not in returned and scores[number] > hits[-1]["_score"] * (1 + 1e-5)
        ]
        if omitted_ranks:
            first = expected[omitted_ranks[0] - 1]
            failures.append(
                f"match {field} '{text}' omits ranks {omitted_ranks}, such as "
                f"'{' '.join(titles[first])}'"
                f" with score {scores[first]:.4f}; the last hit has {hits[-1]['_score']:.4f}"
            )
    return join_failures(failures)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check_searches(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
