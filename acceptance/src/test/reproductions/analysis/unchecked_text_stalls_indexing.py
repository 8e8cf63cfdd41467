"""Text that skips the analysis check still makes its index unsearchable (B1).

unique: one document of 2 MB, with one value of 100,000 distinct words and 240,000 short values.
long_tokens: one document of a million underscores, with max_token_length 5000.
default_analyzer: one bulk of 20 such documents, with the standard analyzer.
The control replaces the distinct words with one repeated word, and the underscores with letters.
"""

import itertools
import os
import string
import time

from limits_support import encode_bulk, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

WORDS = [
    "lamp" if CONTROL else "".join(letters)
    for letters in itertools.islice(itertools.product(string.ascii_lowercase, repeat=4), 100_000)
]
UNDERSCORES = ("a" if CONTROL else "_") * 1_000_000
CASES = {
    "unique": (
        {"tokenizer": "standard", "filter": ["lowercase", "unique"]},
        [[" ".join(WORDS)] + ["a"] * 240_000],
    ),
    "long_tokens": ({"type": "standard", "max_token_length": 5000}, [UNDERSCORES]),
    "default_analyzer": ({"type": "standard"}, [UNDERSCORES] * 20),
}


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]
        violations = []
        for name in os.environ.get("CASES", ",".join(CASES)).split(","):
            analyzer, values = CASES[name]
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {
                    "settings": {"analysis": {"analyzer": {"default": analyzer}}},
                    "mappings": {"properties": {"text": {"type": "text"}}},
                },
            )
            documents = [(number, {"text": value}) for number, value in enumerate(values)] + [
                ("later", {"text": "oak"})
            ]
            response = send_checked(
                url, "POST", f"/{name}/_bulk?timeout=90s", encode_bulk(documents)
            )
            if response["errors"]:
                raise RuntimeError(f"the bulk of case {name} has errors")
            start_time, statuses = time.monotonic(), set()
            while (delay := time.monotonic() - start_time) < 90:
                status, result = try_request(
                    url, "POST", f"/{name}/_count", {"query": {"match": {"text": "oak"}}}
                )
                statuses.add(status)
                if status == 200 and result["count"] == 1:
                    break
                time.sleep(0.5)
            print(
                f"{name}: saved in {response['took']} ms, searchable {delay:.0f} s later; search "
                f"statuses {statuses}"
            )
            if delay > 10:
                violations.append(f"{name}: {delay:.0f} s")
        return f"a saved write was not searchable for {violations}" if violations else None


run_reproduction(main)
