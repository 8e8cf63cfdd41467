"""W14, R15, H1: with expiry enabled, a long mapping history must not stall a healthy shard.

A dynamic template with null_value makes each new field add a period to the mapping history. Before
every expiry scan, the leader builds the schema of each period on the shard's event loop, and the
schemas do not fit their cache. --control does not enable expiry.
"""

import re
import time
import urllib.request

from core_support import log_progress, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

FIELD_COUNT = 900
OBSERVATION_SECONDS = 30
MAPPINGS = {
    "dynamic_templates": [
        {
            "attributes": {
                "path_match": "attributes.*",
                "mapping": {"type": "keyword", "ignore_above": 256, "null_value": "unknown"},
            }
        }
    ],
    "properties": {"expires_at": {"type": "date"}},
}


def count_leader_terms(cluster: Cluster) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    texts = [opener.open(f"{url}/_metrics", timeout=30).read().decode() for url in cluster.urls]
    pattern = re.compile(r"^cedarline_leader_terms_total\S* (\d+)", re.M)
    return sum(int(count) for text in texts for count in pattern.findall(text))


def main() -> str | None:
    with Cluster(3, memory="6gb") as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"mappings": MAPPINGS})
        for number in range(FIELD_COUNT):
            source = {"attributes": {f"attribute_{number}": "value"}}
            send_checked(url, "PUT", f"/listings/_doc/L{number}?timeout=60s", source)
        cluster.wait_for_green()
        heap_option = next(each for each in cluster.nodes[0]["command"] if each.startswith("-Xmx"))
        log_progress(f"mapped {FIELD_COUNT} fields with {heap_option}")
        initial_term_count = count_leader_terms(cluster)
        settings = {"expiry.after": "1d"} if CONTROL else {"expiry.field": "expires_at"}
        try_request(url, "PUT", "/listings/_settings", settings)
        latencies, failure_count = [], 0
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while (start := time.monotonic()) < deadline:
            failure_count += try_request(url, "PUT", "/listings/_doc/L0", {})[0] != 200
            latencies.append(time.monotonic() - start)
            time.sleep(0.02)
        election_count = count_leader_terms(cluster) - initial_term_count
        summary = (
            f"in {OBSERVATION_SECONDS} s without a fault: {election_count} elections;"
            f" of {len(latencies)} writes, {failure_count} failed and"
            f" {sum(each > 0.3 for each in latencies)} took over 0.3 s, up to "
            f"{max(latencies):.1f} s"
        )
        log_progress(summary)
        return summary if failure_count or election_count > 4 else None


run_reproduction(main)
