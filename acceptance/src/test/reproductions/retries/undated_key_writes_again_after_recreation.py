"""J3 (B2, W16): a retry with a key that is no UUIDv7 writes again after its index was deleted and
created again.

The retry must be refused, or else the deletion or the creation. --control uses a UUIDv7 key.
"""

from history_support import create_uuid7
from operations_support import Deployment, call_api, call_checked
from restore_support import describe_repeated_write, send_keyed_write

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings")
        key = create_uuid7() if CONTROL else "edit-1"
        response = send_keyed_write(url, key)[1]
        if any(call_api(url, method, "/listings")[0] == 409 for method in ("DELETE", "PUT")):
            return None
        return describe_repeated_write(url, key, response)


run_reproduction(main)
