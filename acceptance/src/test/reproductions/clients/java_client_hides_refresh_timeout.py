"""S3: the Java client drops refresh_timed_out, so a write with Refresh.WAIT_FOR returns an ordinary
Saved although searches do not see it.

The index has a refresh_interval of 30 s, and the client a timeout of 3 s. --control keeps the
client's default of 15 s.
"""

from clients_support import run_java_source

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_replicas": 0, "refresh_interval": "30s"}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        send_checked(url, "PUT", "/listings/_doc/L0?refresh=true", {"price": 1})
        output = run_java_source("WriteThenSearch.java", url, "15" if CONTROL else "3")
        result, hit_count = output.splitlines()
        if hit_count == "1" or "refreshTimedOut=true" in result:
            return None
        return f"a search has {hit_count} hits after a write with WAIT_FOR returned {result}"


run_reproduction(main)
