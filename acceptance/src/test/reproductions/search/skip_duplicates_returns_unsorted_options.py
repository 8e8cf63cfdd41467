"""core-231: with `skip_duplicates`, the options of a completion are not in descending order of
score if a document becomes searchable between two rounds.

--control stops the writes before the searches. --release uses release 0.4.0, which passes.
"""

import itertools
import os
import sys
import threading
import time

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--release" in sys.argv else CURRENT_EXECUTABLE
SEARCH_SECONDS = 15
COMPLETION = {"field": "phrase", "skip_duplicates": True}
SEARCH = {"suggest": {"box": {"prefix": "lamp", "completion": COMPLETION}}}


def create_source(number: int) -> dict:
    return {"phrase": {"input": [f"lamp {number}", f"lamp {number} red"], "weight": number}}


def write_until_stopped(url: str, stopped: threading.Event) -> None:
    for number in itertools.count(100):
        call_checked(url, "PUT", f"/phrases/_doc/{number}", create_source(number))
        if stopped.wait(0.05):
            return


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        mappings = {"properties": {"phrase": {"type": "completion"}}}
        call_checked(url, "PUT", "/phrases", {"mappings": mappings})
        write_documents(url, "phrases", ((str(n), create_source(n)) for n in range(1, 100)))
        call_checked(url, "POST", "/phrases/_refresh")
        stopped = threading.Event()
        writer = threading.Thread(target=write_until_stopped, args=(url, stopped))
        writer.start()
        try:
            if CONTROL:
                stopped.set()
                writer.join()
                call_checked(url, "POST", "/phrases/_refresh")
            deadline = time.monotonic() + SEARCH_SECONDS
            while time.monotonic() < deadline:
                response = call_checked(url, "POST", "/phrases/_search", SEARCH)
                scores = [option["_score"] for option in response["suggest"]["box"][0]["options"]]
                if scores != sorted(scores, reverse=True):
                    return f"the options are not in descending order of score: {scores}"
        finally:
            stopped.set()
            writer.join()
    return None


run_reproduction(main)
