"""J20 (F2): an expiry and a relisting with the next external version have one version in the feed.

--control skips one external version.
"""

from history_support import read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until

RUNS_IN_CI = True
SETTINGS = {"expiry.field": "listed_at", "expiry.after": "1d", "expiry.interval": "1s"}
MAPPINGS = {"properties": {"listed_at": {"type": "date"}}}
PATH = "/listings/_doc/L1"


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        send_checked(
            url, "PUT", "/_feed/mirror", {"index": "listings", "origins": ["client", "expiry"]}
        )
        send_checked(
            url, "PUT", f"{PATH}?version=5&version_type=external", {"listed_at": "2000-01-01"}
        )
        wait_until(lambda: send_request(url, "GET", PATH)[0] == 404, 120, "expiry")
        send_checked(url, "PUT", f"{PATH}?version={7 if CONTROL else 6}&version_type=external", {})
        versions = [event["version"] for event in read_feed(url, "mirror")[0]]
        if versions != sorted(set(versions)):
            return f"the events have the versions {versions}"


run_reproduction(main)
