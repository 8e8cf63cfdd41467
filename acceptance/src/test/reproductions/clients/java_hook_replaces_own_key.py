"""B2, C5: the Java hook replaces a key in the headers of a generic request, or in the transport's
default headers, by a new one for each call. The caller's retry under its own key writes twice, and
neither `index.idempotency.required` nor `keyless_writes` shows it.

--control passes the key in TransportOptions. OPENSEARCH_JAVA_CLASSPATH has opensearch-java 3.11.1.
"""

import collections
import os
import subprocess

from clients_support import SUPPORT_DIRECTORY, find_java, read_classpath, read_feed

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 1, "number_of_replicas": 0, "idempotency.required": True}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        classpath = f"{read_classpath()}:{os.environ['OPENSEARCH_JAVA_CLASSPATH']}"
        source = SUPPORT_DIRECTORY / "HookWithOwnKey.java"
        subprocess.run(
            [find_java(), "-Xmx512m", "-cp", classpath, str(source), url, str(CONTROL)],
            check=True,
            timeout=150,
        )
        counts = dict(collections.Counter(event["id"] for event in read_feed(url, "audit")))
        keyless_count = send_checked(url, "GET", "/_feed/audit")["keyless_writes"]
        summary = f"two calls with one key made {counts} events; keyless_writes is {keyless_count}"
        print(summary)
        if len(counts) != 2:
            raise RuntimeError("an edit is missing")
        return summary if max(counts.values()) > 1 else None


run_reproduction(main)
