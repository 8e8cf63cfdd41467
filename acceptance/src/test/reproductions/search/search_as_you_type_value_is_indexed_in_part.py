"""discovery-2 (W13): a search_as_you_type value whose analyzer emits several tokens at a position
is acknowledged but indexed in part, and a later text field of its document is not indexed.

--control maps the field as text, with the same analyzers.
"""

from discovery_support import run_on_node
from search_support import create_index, join_failures, list_ids, run_search

from cluster import CONTROL, run_reproduction, send_request

RUNS_IN_CI = True
EDGE_NGRAM = {"type": "edge_ngram", "min_gram": 1, "max_gram": 20}
WORD_DELIMITER = {"type": "word_delimiter_graph", "catenate_all": True}
CASES = {
    "long_value": (EDGE_NGRAM, 3, "professional " * 60 + "lamp"),
    "five_words": (EDGE_NGRAM, 4, "refurbished professional photography accessories lamp"),
    "word_delimiter": (WORD_DELIMITER, 3, "a-" * 120 + "b lamp"),
}
QUERIES = {
    "the prefix lam of title": {"match_bool_prefix": {"title": "lam"}},
    "the word brass of material": {"match": {"material": "brass"}},
}


def check_case(url: str, index: str, token_filter: dict, shingle_size: int, text: str) -> list[str]:
    title = {"type": "text", "analyzer": "parts", "search_analyzer": "standard"}
    if not CONTROL:
        title |= {"type": "search_as_you_type", "max_shingle_size": shingle_size}
    analysis = {
        "filter": {"parts": token_filter},
        "analyzer": {"parts": {"tokenizer": "whitespace", "filter": ["parts"]}},
    }
    create_index(url, index, {"title": title, "material": {"type": "text"}}, {"analysis": analysis})
    source = {"title": text, "material": "brass"}
    status, response = send_request(url, "PUT", f"/{index}/_doc/1?refresh=true", source, timeout=90)
    if status == 400 and not CONTROL:
        return []
    if status != 201:
        raise RuntimeError(f"the write to {index} got {status} {response}")
    return [
        f"{index}: the write got 201, but {name} finds nothing"
        for name, query in QUERIES.items()
        if list_ids(run_search(url, index, {"query": query})) != ["1"]
    ]


def check_cases(url: str) -> str | None:
    return join_failures(
        failure for index, case in CASES.items() for failure in check_case(url, index, *case)
    )


def main() -> str | None:
    return run_on_node(check_cases)


if __name__ == "__main__":
    run_reproduction(main)
