"""J16 (B1, W13): a field is mapped after a document was written, and its analysis of that document
exceeds the token limit.

A restore indexes the document under the later mapping. It exits with 0, and searches on the
document's other field miss it.
--control uses a text that stays within the limit.
"""

import subprocess

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with FaultCluster(1, memory="2gb") as cluster:
        url, backup = cluster.urls[0], str(cluster.directory / "backup")

        def count_matches(index):
            send_checked(url, "POST", f"/{index}/_refresh")
            return send_checked(
                url, "POST", f"/{index}/_count", {"query": {"match": {"title": "lamp"}}}
            )["count"]

        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "analysis": {
                        "analyzer": {"grams": {"tokenizer": "standard", "filter": ["grams"]}},
                        "filter": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 2}},
                    }
                },
                "mappings": {"dynamic": False, "properties": {"title": {"type": "text"}}},
            },
        )
        send_checked(
            url,
            "PUT",
            "/listings/_doc/L1?timeout=60s",
            {"description": "abcdefghij " * (10 if CONTROL else 120_000), "title": "desk lamp"},
        )
        send_checked(
            url,
            "PUT",
            "/listings/_mapping",
            {"properties": {"description": {"type": "text", "analyzer": "grams"}}},
        )
        assert count_matches("listings") == 1
        subprocess.run(
            ["bin/cedarline", "backup", backup, "--url", url], check=True, capture_output=True
        )
        restore = subprocess.run(
            ["bin/cedarline", "restore", backup, "--url", url, "--as", "restored"],
            capture_output=True,
            text=True,
        )
        if restore.returncode == 0 and count_matches("restored") != 1:
            return (
                "restore exits with 0, but a search for title:lamp, which finds L1 in the "
                "original index, misses it"
            )


run_reproduction(main)
