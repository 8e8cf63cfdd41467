"""search-91: with skip_duplicates, the options of a small size are not the first options of a
larger size: an input of A that is no option hides B, except in the rounds after 1,000 texts.

--control gives B a text that A lacks. --release-0.4.0 runs the trigger on that release.
"""

import os
import sys

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction


def main():
    is_previous = "--release-0.4.0" in sys.argv
    executable = os.environ["CEDARLINE_0_4_0"] if is_previous else CURRENT_EXECUTABLE
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=executable)
        mappings = {"properties": {"phrase": {"type": "completion"}}}
        call_checked(node.url, "PUT", "/phrases", {"mappings": mappings})
        phrases = {
            "A": {"input": ["lamp", "lantern"], "weight": 900},
            "B": {"input": ["ladder" if CONTROL else "lantern"], "weight": 800},
        }
        for number in range(30):
            inputs = [f"lamp {number} {variant}" for variant in range(100)]
            phrases[f"C{number}"] = {"input": inputs, "weight": 100 - number}
        write_documents(node.url, "phrases", [(k, {"phrase": v}) for k, v in phrases.items()])
        call_checked(node.url, "POST", "/phrases/_refresh")

        def list_ids(size):
            completion = {"field": "phrase", "size": size, "skip_duplicates": True}
            body = {"suggest": {"box": {"prefix": "la", "completion": completion}}}
            response = call_checked(node.url, "POST", "/phrases/_search", body)
            return [option["_id"] for option in response["suggest"]["box"][0]["options"]]

        small_ids, large_ids = list_ids(3), list_ids(20)
        print(small_ids, large_ids)
        if small_ids != large_ids[:3]:
            return f"size 3 returns {small_ids}, but size 20 starts with {large_ids[:3]}"
        return None


run_reproduction(main)
