"""discovery-5 (S4, S81): the phrase suggester deletes a typed word that a synonym rule of the
search analyzer rewrites. OpenSearch 3.5 offers a text of two words.

--control uses a rule of equivalent words, which keeps the typed word.
"""

from discovery_support import list_option_texts, run_on_node
from search_support import create_index, index_documents, join_failures

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
FILTERS = {
    "explicit_rule": {"synonyms": ["tv => television"]},
    "no_expansion": {"synonyms": ["television, tv"], "expand": False},
}
CONTROL_FILTERS = {"equivalent_words": {"synonyms": ["television, tv"]}}
EXPECTED_OPTIONS = (["television stand"], ["tv stand"])


def check_filters(url: str) -> str | None:
    failures = []
    for index, rules in (CONTROL_FILTERS if CONTROL else FILTERS).items():
        analysis = {
            "filter": {"rules": {"type": "synonym_graph", **rules}},
            "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "rules"]}},
        }
        title = {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
        create_index(url, index, {"title": title}, {"analysis": analysis})
        index_documents(url, index, {1: {"title": "television stand"}})
        options = list_option_texts(url, index, {"text": "tv stnad", "phrase": {"field": "title"}})
        if options not in EXPECTED_OPTIONS:
            failures.append(f"with {rules}, the options for 'tv stnad' are {options}")
    return join_failures(failures)


def main() -> str | None:
    return run_on_node(check_filters)


if __name__ == "__main__":
    run_reproduction(main)
