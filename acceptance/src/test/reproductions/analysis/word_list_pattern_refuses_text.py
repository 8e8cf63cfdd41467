"""limits-18 (S4): an analyzer whose pattern lists 12,000 words fails on ordinary text.

Release 0.1.0 creates the index. It saves a document without indexing its text, so the script
rebuilds the index with a rollover. --control lists 100 words.
"""

import os
import random
import string

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction, wait_until

SOURCE = {"title": "red bicycle with a basket " * 200}


def create_definition():
    generator = random.Random(1)
    pattern = "|".join(
        "".join(generator.choices(string.ascii_lowercase, k=7))
        for _ in range(100 if CONTROL else 12_000)
    )
    analysis = {
        "char_filter": {"words": {"type": "pattern_replace", "pattern": rf"\b(?:{pattern})\b"}},
        "analyzer": {"default": {"tokenizer": "standard", "char_filter": ["words"]}},
    }
    return {"settings": {"analysis": analysis}}


def main():
    with Deployment() as deployment:
        node = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])[0]
        call_checked(node.url, "PUT", "/listings", create_definition())
        call_checked(node.url, "PUT", "/listings/_doc/L1", SOURCE)
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        node.start().wait_for_port()
        wait_until(lambda: call_api(node.url, "GET", "/listings/_count")[0] == 200, 120, "count")
        status, response = call_api(node.url, "PUT", "/listings/_doc/L2?refresh=true", SOURCE)
        if status != 201:
            return f"a write got {status}: {response['error']['reason']}"
        call_checked(node.url, "POST", "/listings/_rollover?wait_for_completion=true", {})
        search = {"query": {"match": {"title": "bicycle"}}}
        status, response = call_api(node.url, "POST", "/listings/_count", search)
        if response.get("count") != 2:
            return f"a match got {status} with {response}, expected 2 documents"


run_reproduction(main)
