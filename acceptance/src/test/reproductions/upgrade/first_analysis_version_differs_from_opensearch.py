"""core-153: an index that 0.3.0 created keeps `analysis_version` 1 after the upgrade, so its tokens
differ from those of a new index with the same settings, which follow OpenSearch.

--control rolls the index over to version 3 first.
"""

import os

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked
from upgrade_support import install_release

from cluster import CONTROL, run_reproduction

FILTERS = {
    "stop_words": {"type": "stop", "ignore_case": True},
    "word_parts": {"type": "dictionary_decompounder", "word_list": ["table"]},
}
ANALYZERS = {
    name: {"tokenizer": "whitespace", "filter": [name]}
    for name in ["unique", "edge_ngram", *FILTERS]
}
DEFINITION = {
    "settings": {"number_of_replicas": 0, "analysis": {"filter": FILTERS, "analyzer": ANALYZERS}}
}


def list_tokens(url, index, analyzer):
    body = {"analyzer": analyzer, "text": "The oak oak SideTable"}
    tokens = call_checked(url, "POST", f"/{index}/_analyze", body)["tokens"]
    return [(token["token"], token["position"]) for token in tokens]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["CEDARLINE_0_3_0"])
        call_checked(node.url, "PUT", "/upgraded", DEFINITION)
        install_release(node, [node], CURRENT_EXECUTABLE)
        call_checked(node.url, "PUT", "/_cluster/feature_level?level=4")
        call_checked(node.url, "PUT", "/new", DEFINITION)
        if CONTROL:
            body = {"settings": {"analysis_version": 3}}
            call_checked(node.url, "POST", "/upgraded/_rollover?wait_for_completion=true", body)
        names = [
            name
            for name in ANALYZERS
            if list_tokens(node.url, "upgraded", name) != list_tokens(node.url, "new", name)
        ]
        return f"the tokens of {names} differ from those of a new index" if names else None


run_reproduction(main)
