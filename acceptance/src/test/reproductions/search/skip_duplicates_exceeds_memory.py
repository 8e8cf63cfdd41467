"""search-90: a completion with skip_duplicates and size 100 gets a 413, although its options have
0.5 MB. Each further round fetches up to 100 sources again, and no round releases its memory.

--control omits skip_duplicates. --release-0.4.0 runs the trigger on that release.
"""

import os
import sys

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main():
    is_previous = "--release-0.4.0" in sys.argv
    executable = os.environ["CEDARLINE_0_4_0"] if is_previous else CURRENT_EXECUTABLE
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=executable)
        mappings = {"dynamic": False, "properties": {"phrase": {"type": "completion"}}}
        call_checked(node.url, "PUT", "/phrases", {"mappings": mappings})
        documents = []
        for number in range(300):
            inputs = [f"lamp {number} {variant}" for variant in range(100)]
            phrase = {"input": inputs, "weight": 1000 - number}
            documents.append((f"D{number}", {"phrase": phrase, "description": "x" * 4000}))
        write_documents(node.url, "phrases", documents, 50)
        call_checked(node.url, "POST", "/phrases/_refresh")
        completion = {"field": "phrase", "size": 100, "skip_duplicates": not CONTROL}
        body = {"suggest": {"box": {"prefix": "la", "completion": completion}}}
        status, response = call_api(node.url, "POST", "/phrases/_search", body)
        if status != 200:
            return f"100 options of 6 KB each got {status}: {response['error']['reason']}"
        print(f"option_count={len(response['suggest']['box'][0]['options'])}")
        return None


run_reproduction(main)
