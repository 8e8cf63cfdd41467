"""limits-28 (H6): a document of 0.2.0 exceeds the analysis budget in one field. A rollover that
cannot index another of its fields then completes instead of failing.

--control keeps the first field within the budget. --previous omits the upgrade.
"""

import os
import sys

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until

ANALYZERS = {
    "parts": {"tokenizer": "keyword", "filter": ["word_delimiter_graph"]},
    "phrases": {"tokenizer": "comma"},
}
TOKENIZERS = {"comma": {"type": "pattern", "pattern": ","}}


def create_mappings(tags_analyzer: str) -> dict:
    analyzers = {"description": "parts", "tags": tags_analyzer}
    return {
        "properties": {name: {"type": "text", "analyzer": analyzers[name]} for name in analyzers}
    }


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["PREVIOUS_CEDARLINE"])
        url = node.url
        analysis = {"analyzer": ANALYZERS, "tokenizer": TOKENIZERS}
        settings = {"number_of_shards": 1, "number_of_replicas": 0, "analysis": analysis}
        definition = {"settings": settings, "mappings": create_mappings("standard")}
        call_checked(url, "PUT", "/listings", definition)
        source = {
            "description": "mahoganytablewithchairs " * (10 if CONTROL else 23_000),
            "tags": "oak " * 10_000 + ",lamp",
        }
        call_checked(url, "PUT", "/listings/_doc/1", source)
        if "--previous" not in sys.argv:
            node.stop()
            node.executable = CURRENT_EXECUTABLE
            wait_for_green([node.start().wait_for_port()], 30)
        body = {"mappings": create_mappings("phrases")}
        path = "/_tasks/" + call_checked(url, "POST", "/listings/_rollover", body)["task"]
        wait_until(lambda: call_checked(url, "GET", path)["completed"], 90, "end of the rollover")
        error = call_checked(url, "GET", path).get("error")
        print("rollover error:", error)
        if not error:
            return "the rollover completed, although [tags] has a term of 40,000 bytes"
    return None


run_reproduction(main)
