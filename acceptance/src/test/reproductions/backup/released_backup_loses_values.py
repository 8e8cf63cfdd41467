"""J16 (O4, W13): a backup of 0.2.0 restores a document under a later mapping, whose analysis
exceeds the token limit. Searches on its other field then miss it.

If `restore` stops and says so, the script follows its advice.
--control makes the backup with this build.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    is_restore_refused,
    run_checked,
)

from cluster import CONTROL, run_reproduction

ANALYSIS = {
    "analyzer": {"grams": {"tokenizer": "standard", "filter": ["grams"]}},
    "filter": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 2}},
}
MAPPINGS = {"dynamic": False, "properties": {"title": {"type": "text"}}}
LATER_MAPPINGS = {"properties": {"description": {"type": "text", "analyzer": "grams"}}}
SOURCE = {"description": "abcdefghij " * 120_000, "title": "desk lamp"}


def main():
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        source = deployment.form_cluster(1, executable=executable)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(
            source, "PUT", "/listings", {"settings": {"analysis": ANALYSIS}, "mappings": MAPPINGS}
        )
        call_checked(source, "PUT", "/listings/_doc/L1?timeout=60s", SOURCE)
        call_checked(source, "PUT", "/listings/_mapping", LATER_MAPPINGS)
        run_checked(
            "backup", deployment.directory / "backup", "--url", source, executable=executable
        )
        directory, option = deployment.directory / "backup", "--accept-latest-mappings"
        if is_restore_refused(directory, target, option):
            run_checked("restore", directory, "--url", target, option)
            correction = {
                "mappings": {
                    "properties": {"description": {"type": "text", "analyzer": "standard"}}
                }
            }
            call_checked(target, "POST", "/listings/_rollover?wait_for_completion=true", correction)
        call_checked(target, "POST", "/listings/_refresh")
        query = {"query": {"match": {"title": "lamp"}}}
        if call_checked(target, "POST", "/listings/_count", query)["count"] != 1:
            return "a search of the restored index misses the document"


run_reproduction(main)
