"""operations-65 (B2, H11, O5, O13): an alias has moved to a copy from `restore --as`, and back.
After a restore of both indices, the retry of a write that the copy saved is applied again.

--control gives the copy a name that sorts after the original's.
"""

import os
import time
import uuid

from operations_support import Deployment, call_api, call_checked, read_feed, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True

ORIGINAL_NAME = "listings-v2"
COPY_NAME = "listings-v3" if CONTROL else "listings-restored"


def create_uuid7_key():
    value = (int(time.time() * 1000) << 80) | int.from_bytes(os.urandom(10), "big")
    value = (value & ~(0xF << 76) | 7 << 76) & ~(3 << 62) | 2 << 62
    return {"Idempotency-Key": str(uuid.UUID(int=value))}


def move_alias(url, from_name, to_name):
    actions = [
        {"remove": {"index": from_name, "alias": "listings"}},
        {"add": {"index": to_name, "alias": "listings"}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})


def main():
    with Deployment() as deployment:
        source = deployment.form_cluster(1)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", f"/{ORIGINAL_NAME}", {"aliases": {"listings": {}}})
        call_checked(source, "PUT", "/_feed/audit", {"index": ORIGINAL_NAME})
        first, second = deployment.directory / "first", deployment.directory / "second"
        run_checked("backup", first, "--url", source)
        run_checked("restore", first, "--url", source, "--as", COPY_NAME)
        move_alias(source, ORIGINAL_NAME, COPY_NAME)
        request = ("PUT", "/listings/_doc/L1", {"price": 10}, create_uuid7_key())
        event_id = call_checked(source, *request)["_event_id"]
        move_alias(source, COPY_NAME, ORIGINAL_NAME)
        if call_checked(source, *request)["_event_id"] != event_id:
            raise RuntimeError("the source cluster applied the retry again")
        run_checked("backup", second, "--url", source)
        run_checked("restore", second, "--url", target)
        call_checked(target, "POST", "/_feed/audit/_resume")
        status, response = call_api(target, *request)
        if status < 300 and response["_event_id"] != event_id:
            return (
                f"the retry got {status} from [{response['_index']}] with a new event id; the "
                f"restored feed has {len(read_feed(target, 'audit')[0])} new event"
            )
        print(status, response)


if __name__ == "__main__":
    run_reproduction(main)
