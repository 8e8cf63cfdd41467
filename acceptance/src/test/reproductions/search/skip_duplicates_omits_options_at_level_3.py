"""K15: at feature level 3, a completion with `skip_duplicates` omits the documents that follow the
best 1,000 texts.

--control runs at the newest level.
"""

from operations_support import Deployment, call_checked, write_documents
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction


def create_source(number):
    inputs = [f"lamp {number}-{variant}" for variant in range(1100)]
    return {"phrase": {"input": inputs, "weight": 9 - number}}


def main():
    with Deployment() as deployment:
        url = form_upgraded_cluster(deployment, 1)[0].url
        mappings = {"properties": {"phrase": {"type": "completion"}}}
        call_checked(url, "PUT", "/phrases", {"mappings": mappings})
        write_documents(url, "phrases", [(f"P{n}", create_source(n)) for n in range(4)])
        call_checked(url, "POST", "/phrases/_refresh")
        completion = {"field": "phrase", "size": 3, "skip_duplicates": True}
        body = {"_source": False, "suggest": {"box": {"prefix": "la", "completion": completion}}}
        (entry,) = call_checked(url, "POST", "/phrases/_search", body)["suggest"]["box"]
        ids = [option["_id"] for option in entry["options"]]
        return None if ids == ["P0", "P1", "P2"] else f"size 3 returns the options {ids}"


run_reproduction(main)
