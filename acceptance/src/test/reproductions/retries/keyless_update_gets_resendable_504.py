"""core-41 (W2, B2): a saved keyless update gets 504 instead of 500 if its _source patterns exceed
the timeout. The official clients resend after a 504, as this script does, and each attempt
is saved.

--control uses one short pattern. --previous runs the previous release.
"""

import os
import sys

from history_support import read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
MAX_ATTEMPT_COUNT = 4


def main():
    with Cluster(1, memory="1gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        mappings = {"properties": {"raw": {"type": "object", "enabled": False}}}
        send_checked(url, "PUT", "/listings", {"mappings": mappings})
        source = {"raw": {f"{'a.' * 400}{number}": 1 for number in range(100)}}
        send_checked(url, "PUT", "/listings/_doc/1", source)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        patterns = ["price"] if CONTROL else [f"*{'a.' * 100}{number}*" for number in range(400)]
        update = {"doc": {"price": 2}, "_source": patterns}
        statuses = []
        while len(statuses) < MAX_ATTEMPT_COUNT and all(status == 504 for status in statuses):
            path = "/listings/_update/1?timeout=1s"
            statuses.append(send_request(url, "POST", path, update, timeout=200)[0])
        event_count = len(read_feed(url, "audit")[0])
    if event_count != 1:
        return f"one keyless update got {statuses}, and made {event_count} events"
    return None


run_reproduction(main)
