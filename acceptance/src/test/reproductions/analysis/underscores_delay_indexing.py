"""limits-2 (B1): two documents of a million underscores delay the indexing of later writes.

The index has the standard tokenizer with max_token_length 4096. --control writes words of the same
total length.
"""

import time

from limits_support import try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main(unit="_" * 10, tokenizer="standard", mapping_rule=None):
    char_filters = {"rule": {"type": "mapping", "mappings": [mapping_rule]}} if mapping_rule else {}
    with Cluster(1, memory="3gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "analysis": {
                        "tokenizer": {"long": {"type": tokenizer, "max_token_length": 4096}},
                        "char_filter": char_filters,
                        "analyzer": {
                            "default": {
                                "tokenizer": "long",
                                "filter": "lowercase",
                                "char_filter": list(char_filters),
                            }
                        },
                    }
                },
                "mappings": {"properties": {"text": {"type": "text"}}},
            },
        )
        source = {"text": ("oak table " if CONTROL else unit) * 100_000}
        for number in range(2):
            send_checked(url, "PUT", f"/listings/_doc/{number}", source)
        send_checked(url, "PUT", "/listings/_doc/later", {"text": "lamp"})
        start_seconds, statuses = time.monotonic(), set()
        while (delay_seconds := time.monotonic() - start_seconds) < 30:
            status, response = try_request(
                url, "POST", "/listings/_count?timeout=2s", {"query": {"match": {"text": "lamp"}}}
            )
            statuses.add(status)
            if status == 200 and response["count"] == 1:
                break
            time.sleep(0.2)
        if delay_seconds > 5:
            return (
                f"a later write was not searchable for {delay_seconds:.0f} s; statuses {statuses}"
            )


if __name__ == "__main__":
    run_reproduction(main)
