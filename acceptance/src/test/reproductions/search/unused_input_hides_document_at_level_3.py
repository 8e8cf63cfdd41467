"""search-91: at feature level 3, with `skip_duplicates`, an input of A that is no option hides B.

--control runs at the newest level.
"""

from operations_support import Deployment, call_checked, write_documents
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction

DOCUMENTS = {
    "A": {"phrase": {"input": ["lamp", "lantern"], "weight": 900}},
    "B": {"phrase": {"input": ["lantern"], "weight": 800}},
}


def main():
    with Deployment() as deployment:
        url = form_upgraded_cluster(deployment, 1)[0].url
        mappings = {"properties": {"phrase": {"type": "completion"}}}
        call_checked(url, "PUT", "/phrases", {"mappings": mappings})
        write_documents(url, "phrases", DOCUMENTS.items())
        call_checked(url, "POST", "/phrases/_refresh")
        completion = {"field": "phrase", "skip_duplicates": True}
        body = {"suggest": {"box": {"prefix": "la", "completion": completion}}}
        (entry,) = call_checked(url, "POST", "/phrases/_search", body)["suggest"]["box"]
        ids = [option["_id"] for option in entry["options"]]
        return None if ids == ["A", "B"] else f"the options are {ids}"


run_reproduction(main)
