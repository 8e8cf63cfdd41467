"""history-11 (B2, W16): a retry writes again after its index was deleted and created again, if its
UUIDv7 key is dated 90 s ahead.

The retry must be refused, or else the first write or the deletion. --control dates the key 30 s
ahead.
"""

import time

from history_support import create_uuid7
from operations_support import Deployment, call_api, call_checked
from restore_support import describe_repeated_write, send_keyed_write

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings")
        key = create_uuid7(time.time() + (30 if CONTROL else 90))
        status, response = send_keyed_write(url, key)
        if 400 <= status < 500 or call_api(url, "DELETE", "/listings")[0] == 409:
            return None
        call_checked(url, "PUT", "/listings")
        return describe_repeated_write(url, key, response)


run_reproduction(main)
