"""Runs a test suite's set-up ten times (journal/bugs/J3-undated-key-after-deletion.md).

Run it like a reproduction, with acceptance/src/test/reproductions/support in PYTHONPATH.
"""

from operations_support import Deployment, call_api
from restore_support import send_keyed_write

from cluster import run_reproduction

RUN_COUNT = 10


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        failure_count = 0
        for number in range(RUN_COUNT):
            call_api(url, "DELETE", "/listings")
            if call_api(url, "PUT", "/listings")[0] != 200:
                failure_count += 1
            else:
                send_keyed_write(url, f"edit-{number}")
        return f"{failure_count} of {RUN_COUNT} creations failed" if failure_count else None


run_reproduction(main)
