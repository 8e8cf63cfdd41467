"""O5, H11, B2: after a restore, a keyed retry through an alias that moved before the backup writes
again.

The control leaves out the backup and the restore, and retries in the original cluster.
"""

import time
import uuid

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def create_uuid_v7():
    timestamp, random = f"{int(time.time() * 1000):012x}", uuid.uuid4().hex
    return f"{timestamp[:8]}-{timestamp[8:]}-7{random[:3]}-8{random[3:6]}-{random[20:]}"


def main(source_executable=CURRENT_EXECUTABLE, has_histories=True):
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=source_executable)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-2")
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        edit = ("PUT", "/listings/_doc/L1", {"price": 100}, {"Idempotency-Key": create_uuid_v7()})
        original = call_api(url, *edit)
        call_checked(
            url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove": {"index": "listings-1", "alias": "listings"}},
                    {"add": {"index": "listings-2", "alias": "listings"}},
                ]
            },
        )
        call_checked(
            url, "PUT", "/listings/_doc/L1", {"price": 200}, {"Idempotency-Key": create_uuid_v7()}
        )
        if not CONTROL:
            run_checked(
                "backup",
                deployment.directory / "backup",
                "--url",
                url,
                executable=source_executable,
            )
            for node in nodes:
                node.kill()
            url = deployment.form_cluster(3, first_slot=10, directory_prefix="restored-")[0].url
            run_checked("restore", deployment.directory / "backup", "--url", url)
            call_checked(url, "POST", "/_feed/pricing/_resume")
            # The check reads without a cursor, and must see every restored event.
            call_checked(url, "POST", "/_feed/pricing/_resolve?action=replay")
        retry = call_api(url, *edit)
        price = call_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        events = [
            event
            for event in read_feed(url, "pricing")[0]
            if event["idempotency_key"] == edit[3]["Idempotency-Key"]
        ]
        print(f"original: {original}\nretry:    {retry}")
        is_expected = (
            retry == original
            if has_histories or CONTROL
            else retry[1].get("error", {}).get("type") == "idempotency_key_expired_exception"
        )
        if not is_expected or price != 200 or events:
            return (
                "the retry of a backed-up write was applied again in "
                f"[{retry[1].get('_index')}]: price is {price}, "
                f"expected 200; {len(events)} new events, expected 0"
            )


if __name__ == "__main__":
    run_reproduction(main)
