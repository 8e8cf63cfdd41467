"""O2, O4: an application that repeats `PUT /_feed` until its index exists makes every run of
`restore` fail.

The control does not run the application.
"""

import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    start_command,
)

from cluster import CONTROL, run_reproduction

RUN_COUNT = 3


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 8}})
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        run_checked("backup", deployment.directory / "backup", "--url", url)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings")
        errors = []
        for _ in range(RUN_COUNT):
            restore = start_command("restore", deployment.directory / "backup", "--url", url)
            deadline = time.monotonic() + 60
            while not CONTROL and restore.poll() is None and time.monotonic() < deadline:
                call_api(url, "PUT", "/_feed/pricing", {"index": "listings"})
                time.sleep(0.1)
            exit_code, output = finish_command(restore)
            if exit_code == 0:
                break
            errors.append(output.splitlines()[-1])
        if errors:
            return f"{len(errors)} of at most {RUN_COUNT} runs failed: {errors[0]}"


run_reproduction(main)
