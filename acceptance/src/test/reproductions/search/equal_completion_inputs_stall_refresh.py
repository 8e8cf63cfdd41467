"""search-100: completion inputs with one analysed form and descending weights take quadratic time
to flush, so saved documents stay unsearchable for over 20 s, and searches get 503.

The default analyzer `simple` removes digits, so every part number becomes the term `ab`. The stall
needs about 50,000 inputs in one flush, so the script sends bulks until it occurs.
--control uses the analyzer `standard`, which keeps digits. --executable=PATH runs another build.
"""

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

BULK_COUNT, BULK_SIZE, INPUT_COUNT, MAX_DELAY_SECONDS = 4, 1200, 100, 20
OPTIONS = dict(argument.split("=", 1) for argument in sys.argv[1:] if "=" in argument)


def create_part(number):
    inputs = [f"AB-{number:04}{variant:03}" for variant in range(INPUT_COUNT)]
    return f"P{number}", {"numbers": {"input": inputs, "weight": 5000 - number}}


def wait_for_count(url, expected_count):
    """Returns a violation if /parts/_count is not expected_count within MAX_DELAY_SECONDS."""
    start = time.monotonic()
    while (delay := time.monotonic() - start) < MAX_DELAY_SECONDS:
        status, response = call_api(url, "GET", "/parts/_count")
        if response.get("count") == expected_count and time.monotonic() - start < MAX_DELAY_SECONDS:
            print(f"{expected_count} documents: {time.monotonic() - start:.1f} s")
            return None
        time.sleep(0.2)
    reason = response.get("error", {}).get("reason", response)
    return f"{delay:.0f} s after an acknowledged bulk, _count gets {status}: {reason}"


def main():
    with Deployment() as deployment:
        executable = OPTIONS.get("--executable", CURRENT_EXECUTABLE)
        url = deployment.form_cluster(1, executable=executable)[0].url
        field = {"type": "completion", **({"analyzer": "standard"} if CONTROL else {})}
        call_checked(url, "PUT", "/parts", {"mappings": {"properties": {"numbers": field}}})
        for start in range(0, BULK_COUNT * BULK_SIZE, BULK_SIZE):
            write_documents(url, "parts", map(create_part, range(start, start + BULK_SIZE)))
            if violation := wait_for_count(url, start + BULK_SIZE):
                return violation
    return None


run_reproduction(main)
