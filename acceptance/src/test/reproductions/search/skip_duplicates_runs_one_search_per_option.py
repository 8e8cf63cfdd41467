"""core-230: with `skip_duplicates`, a completion runs one search for each option if each document
has two matching inputs of one weight. A `regex` reads all inputs in each search, and each search
has the whole `timeout`.

--control gives each document one matching input. --release uses release 0.4.0, which passes.
"""

import os
import sys
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--release" in sys.argv else CURRENT_EXECUTABLE
DOCUMENT_COUNT = 200_000
OPTION_COUNT = 250
TIMEOUT_SECONDS = 5


def create_source(number: int) -> dict:
    second_input = f"red lamp {number}" if CONTROL else f"lamp {number} red"
    return {"phrase": {"input": [f"lamp {number}", second_input], "weight": number + 1}}


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        mappings = {"properties": {"phrase": {"type": "completion"}}}
        call_checked(url, "PUT", "/phrases", {"mappings": mappings})
        write_documents(url, "phrases", ((str(n), create_source(n)) for n in range(DOCUMENT_COUNT)))
        call_checked(url, "POST", "/phrases/_refresh")
        completion = {"field": "phrase", "size": OPTION_COUNT, "skip_duplicates": True}
        body = {
            "timeout": f"{TIMEOUT_SECONDS}s",
            "suggest": {"box": {"regex": "la", "completion": completion}},
        }
        start_time = time.monotonic()
        status, response = call_api(url, "POST", "/phrases/_search", body, timeout=120)
        elapsed_seconds = time.monotonic() - start_time
        summary = (
            f"a suggestion with a timeout of {TIMEOUT_SECONDS} s gets {status} after "
            f"{elapsed_seconds:.1f} s, with timed_out={response.get('timed_out')}"
        )
        print(summary)
        if status != 200 or elapsed_seconds > 2 * TIMEOUT_SECONDS:
            return summary
        assert len(response["suggest"]["box"][0]["options"]) == OPTION_COUNT
    return None


run_reproduction(main)
