"""S4, O8: a date with `CEST` from before 1985 is indexed an hour later than in release 0.4.0.

The values are what Java's Date.toString writes. --control uses a date of 2024. --previous uses
release 0.4.0.
"""

import os
import sys

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else "bin/cedarline"
MAPPINGS = {"properties": {"born": {"type": "date", "format": "EEE MMM dd HH:mm:ss zzz yyyy"}}}
YEAR, WEEKDAY = (2024, "Mon") if CONTROL else (1980, "Tue")


def main():
    with Cluster(1, memory="1500mb", cores=2, executable=EXECUTABLE) as cluster:
        url, text = cluster.urls[0], f"{WEEKDAY} Jul 01 10:00:00 CEST {YEAR}"
        send_checked(url, "PUT", "/users", {"mappings": MAPPINGS})
        send_checked(url, "PUT", "/users/_doc/U1?refresh=true", {"born": text})
        search = {"docvalue_fields": [{"field": "born", "format": "strict_date_time_no_millis"}]}
        hit = send_checked(url, "POST", "/users/_search", search)["hits"]["hits"][0]
        actual, expected = hit["fields"]["born"][0], f"{YEAR}-07-01T08:00:00Z"
        if actual != expected:
            return f"{text} is indexed as {actual}, expected {expected}"
        return None


run_reproduction(main)
