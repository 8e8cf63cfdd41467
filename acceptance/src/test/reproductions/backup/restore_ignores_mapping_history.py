"""O4, S4, H8: a restore indexes old documents under the latest mappings, so searches lose them and
expiry deletes them.

docs/mappings.md: "A document stays indexed under the mappings in force when it was written". The
control sets the final mappings before the document is written.
"""

import time

from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
# Index name: (first mappings, later mappings, later settings, document, query).
CASES = {
    "ignore_above": (
        {"properties": {"sku": {"type": "keyword"}}},
        {"properties": {"sku": {"type": "keyword", "ignore_above": 8}}},
        None,
        {"sku": "LAMP-0000042"},
        {"term": {"sku": "LAMP-0000042"}},
    ),
    "copy_to": (
        {
            "properties": {
                "title": {"type": "text", "copy_to": "all_text"},
                "all_text": {"type": "text"},
            }
        },
        {"properties": {"title": {"type": "text"}}},
        None,
        {"title": "desk lamp"},
        {"match": {"all_text": "lamp"}},
    ),
    "coerce": (
        {"properties": {"price": {"type": "long"}}},
        {"properties": {"price": {"type": "long", "coerce": False}}},
        None,
        {"price": 1800 if CONTROL else "1800"},
        {"range": {"price": {"gte": 1000}}},
    ),
    "expiry": (
        {"dynamic": False},
        {"properties": {"listed_at": {"type": "date"}}},
        {
            "index.expiry.field": "listed_at",
            "index.expiry.after": "30d",
            "index.expiry.interval": "1s",
        },
        {"listed_at": "2020-01-01"},
        {"match_all": {}},
    ),
}


def count_matches(url):
    time.sleep(5)
    call_checked(url, "POST", "/*/_refresh")
    return {
        name: call_checked(url, "POST", f"/{name}/_count", {"query": case[4]})["count"]
        for name, case in CASES.items()
    }


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        for name, (first_mappings, later_mappings, later_settings, document, _) in CASES.items():
            call_checked(url, "PUT", f"/{name}", {"mappings": first_mappings})
            steps = [(f"/{name}/_doc/L1", document), (f"/{name}/_mapping", later_mappings)]
            for path, body in reversed(steps) if CONTROL else steps:
                call_checked(url, "PUT", path, body)
            if later_settings:
                call_checked(url, "PUT", f"/{name}/_settings", later_settings)
        expected_counts = count_matches(url)
        run_checked("backup", deployment.directory / "backup", "--url", url)
        url = deployment.form_cluster(1, first_slot=10, directory_prefix="target-")[0].url
        run_checked("restore", deployment.directory / "backup", "--url", url)
        restored_counts = count_matches(url)
        if restored_counts != expected_counts:
            return (
                f"hit counts in the source: {expected_counts}; after the restore: {restored_counts}"
            )


run_reproduction(main)
