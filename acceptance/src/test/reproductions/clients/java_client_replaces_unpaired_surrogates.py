"""C2, S1: the Java client sends an unpaired surrogate as `?`, so a write is Saved under another id
and with another source, and overwrites the document with that id. A node refuses such an id.

The ids are texts that were truncated inside an emoji. --control truncates after the emoji.
"""

from clients_support import read_feed, run_java_source

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        results = run_java_source("UnpairedSurrogates.java", url, "6" if CONTROL else "5").split()
        events = [(event["op"], event["id"], event["after"]) for event in read_feed(url, "audit")]
        if len({event[1] for event in events}) == results.count("Saved"):
            return None
        return f"writes to two ids returned {results}, and made the events {events}"


run_reproduction(main)
