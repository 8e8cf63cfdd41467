"""search-52, B1: under concurrent writes, expiry deletes documents whose date of the format YYYY-ww
is in 2040. --control uses the format yyyy-MM.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import read_feed
from search_support import create_index

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DATE_FORMAT = "yyyy-MM" if CONTROL else "YYYY-ww"
EXECUTABLE = os.environ.get("CEDARLINE_UNDER_TEST", "bin/cedarline")
BULK_BODY = b'{"index":{}}\n{"week":"2040-10"}\n' * 500
LOAD_SECONDS = 25


def main():
    with Cluster(1, memory="2gb", cores=4, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        settings = {
            "number_of_shards": 4,
            "index.expiry.field": "week",
            "index.expiry.after": "30d",
            "index.expiry.interval": "1s",
        }
        create_index(url, "listings", {"week": {"type": "date", "format": DATE_FORMAT}}, settings)
        send_checked(url, "PUT", "/_feed/expired", {"index": "listings", "origins": ["expiry"]})
        deadline = time.monotonic() + LOAD_SECONDS

        def write_bulks(_):
            while time.monotonic() < deadline:
                send_request(url, "POST", "/listings/_bulk", BULK_BODY)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_bulks, range(4)))
        events, _ = read_feed(url, "expired")
        lost_ids = [
            event["id"]
            for event in events
            if send_request(url, "GET", f"/listings/_doc/{event['id']}")[0] == 404
        ]
        if lost_ids:
            return f"expiry deleted {len(lost_ids)} saved documents whose date is 2040-10"
        return None


run_reproduction(main)
